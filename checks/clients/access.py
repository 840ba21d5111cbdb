"""Judges what hostile clients and revoked ones were able to do."""

import collections

from history import label_of, spans_of_sends

REVOKED_WITHIN = 8  # Seconds: the 5 in which a minority must know, and an allowance for a busy machine.
CONTROL = "bootstrap"  # The token with which every probe must get in, or else it proves nothing.
TOLD = ("java", "python", "node")


def wrong_access(logs, stored, facts):
    """Gives {complaint: examples}."""
    wrong = collections.defaultdict(list)
    sends, labels = spans_of_sends(logs), {label_of(record) for record in stored}
    for name, (role, events) in logs.items():
        if role == "hostile":
            check_probes(events, facts, wrong)
        elif name in facts.revoked:
            late = {label for label, (sent, _) in sends.items() if sent > facts.revoked[name] + REVOKED_WITHIN}
            wrong["stored with a revoked token"] += [label for label in late & labels if label.startswith(name + ":")]
            wrong["delivered to a revoked token"] += [
                f"{name} {label}" for _, event, words in events if event == "got" for label in words if label in late]
            if role.startswith(TOLD) and not any("UNAUTHENTICATED" in words for _, _, words in events):
                wrong["revoked clients that were never told"].append(name)
        else:
            wrong["valid tokens that were refused"] += [
                f"{name} {' '.join(words)}" for _, _, words in events if {"UNAUTHENTICATED", "FORBIDDEN"} & set(words)]
    return {complaint: examples for complaint, examples in wrong.items() if examples}


def check_probes(events, facts, wrong):
    tried, proved = set(), set()
    for token, probe, host, began, outcome in (words for _, event, words in events if event == "tried"):
        tried.add(probe)
        if outcome == "allowed" and token == CONTROL:
            proved.add(probe)
        elif outcome == "allowed" and token not in facts.revoked:
            wrong["hostile requests that were let in"].append(f"{probe} with {token} at {host}")
        elif outcome == "allowed" and (since := float(began) - facts.revoked[token]) > REVOKED_WITHIN:
            wrong["requests served with a revoked token"].append(f"{probe} at {host}, {since:.1f} s after")
    wrong["probes that prove nothing"] += sorted(tried - proved) if tried else ["all"]
