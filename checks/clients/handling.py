"""Judges groups by what their members are handed and what their handlers do, whatever they commit."""

import collections

from history import key_of, label_of

AFTERMATH = 10  # Seconds after a disturbance in which its member may still find that it has lost its keys.
UNDER_WAY = {"subscriber": 16, "member": 1}  # The handlers, or the batch, that a freeze can catch just beginning.
REASSIGNED_WITHIN = 12


def wrong_handling(logs, stored, facts):
    """Gives {complaint: examples}."""
    wrong = collections.defaultdict(list)
    labels = [label_of(record) for record in stored if record["topic"] == facts.topic]
    once = {label for label, count in collections.Counter(labels).items() if count == 1}
    for group, (kind, events) in groups_of(logs).items():
        check_handovers(kind, events, once, facts, wrong)
        if kind == "subscriber":
            check_handlers(group, events, labels, once, facts, wrong)
    return {complaint: examples for complaint, examples in wrong.items() if examples}


def groups_of(logs):
    """Group -> ("member" or "subscriber", all its members' (time, member, event, words) in the order of time)."""
    groups = {}
    for name, (role, events) in logs.items():
        if (kind := role.partition("_")[2]) in UNDER_WAY:
            groups.setdefault(name.partition("-")[0], (kind, []))[1].extend((time, name, *rest) for time, *rest in events)
    for _, events in groups.values():
        events.sort(key=lambda event: event[0])
    return groups


def disturbance(facts, member, began, ended):
    spans = facts.disturbed.get(member, ())
    return next(((member, since) for since, until in spans if since < ended and began < until + AFTERMATH), None)


def check_handovers(kind, events, once, facts, wrong):
    """A record goes to a second member only if the first was disturbed. One that lost its keys begins little more."""
    last, late, failed = {}, collections.defaultdict(list), set()
    for time, member, event, words in events:
        if event == "commit" and words[0] == "false" and not disturbance(facts, member, time, time):
            wrong["sound members that lost their keys"].append(f"{member} at {time:.1f}")
        elif event == "threw":
            failed.add((member, words[0]))
        elif event == "got":
            again = [label for label in words if label in last and label in once and (member, label) not in failed
                     and not disturbance(facts, last[label][1], last[label][0], time)]
            if again and (cause := disturbance(facts, member, time, time)):
                late[cause].append(f"{member} {again[0]}")
            elif again:
                wrong["handed out again with no cause"].append(f"{member} {again[0]}, after {last[again[0]][1]}")
            last.update((label, (time, member)) for label in words)
            failed.difference_update((member, label) for label in words)
    wrong["begun after the new holder"] += [each for some in late.values() if len(some) > UNDER_WAY[kind] for each in some]


def check_handlers(group, events, labels, once, facts, wrong):
    """Each key's records are handled one at a time, in order, and none is passed over."""
    before, latest = {}, {}
    for label in dict.fromkeys(labels):
        before[label], latest[key_of(label)] = latest.get(key_of(label)), label
    busy, done = {}, set()
    for _, member, event, words in events:
        if event == "got":
            label, lane = words[0], (member, key_of(words[0]))
            if lane in busy:
                wrong["handled beside another record of its key"].append(f"{member} {label}")
            if label in once and before[label] and before[label] not in done:
                wrong["handled before its predecessor"].append(f"{member} {label}")
            busy[lane] = label
        elif event in ("done", "threw"):
            busy.pop((member, key_of(words[0])), None)
            done.update(words if event == "done" else ())
    wrong["never handled"] += [f"{group} {label}" for label in labels if label not in done]


def reassignments(logs, facts):
    """(member, seconds from its falling silent until another got one of its keys), for each that had keys."""
    groups = groups_of(logs)
    for silent, since in facts.silenced:
        holders, seconds = {}, float("inf")
        for time, member, event, words in groups[silent.partition("-")[0]][1]:
            if event == "got" and time < since:
                holders.update((key_of(label), member) for label in words)
            elif event == "got" and member != silent and any(holders.get(key_of(label)) == silent for label in words):
                seconds = time - since
                break
        if silent in holders.values():
            yield silent, seconds
