package dev.keel.lab.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One key in one group: who held it, and where the committed cursor was seen. Holders are put in
 * order by generation, not by time, since a library may hand out records long after it fetched
 * them. That also catches a commit that lands behind a successor's back, however late it is.
 */
final class Ledger {
  /** The committed cursor was at {@code position} during a call, in a generation. */
  private record Seen(Call call, long generation, int position) {}

  private final String group;
  private final Key key;
  private final Findings findings;
  private final List<Stretch> stretches;

  /** The commits, ok or unknown, by the position at which their cursors stand. */
  private final Map<Integer, List<Call>> commits = new HashMap<>();

  /** The furthest that any ok commit had reached, by the time at which it returned. */
  private final NavigableMap<Long, Integer> floors = new TreeMap<>();

  private final List<Seen> resumes = new ArrayList<>();
  private final List<Seen> queries = new ArrayList<>();

  Ledger(String group, Key key, List<Trail> members, Findings findings) {
    this.group = group;
    this.key = key;
    this.findings = findings;
    this.stretches =
        members.stream()
            .flatMap(member -> Stretch.cut(member.of(key), member.covered()).stream())
            .sorted(Comparator.comparingLong(Stretch::generation))
            .toList();
    members.forEach(this::addCommits);
    int furthest = 0;
    for (var floor : floors.entrySet()) {
      furthest = Math.max(furthest, floor.getValue());
      floor.setValue(furthest);
    }
  }

  void checkHolders() {
    Stretch before = null;
    int billed = 0;
    for (Stretch stretch : stretches) {
      if (before != null && before.generation() == stretch.generation()) {
        breach(brokenBy(before, stretch), before + " and " + stretch);
      } else if (stretch.from() < billed) {
        breach(Promise.BILLED_ONCE, stretch + " begins behind an ok commit at " + billed);
      } else if (before == null || !stretch.continues(before)) {
        checkResume(stretch, before);
      }
      billed = Math.max(billed, stretch.billed());
      before = stretch;
    }
  }

  /** Checks the position at which a query found the committed cursor. Holders come first. */
  void checkQuery(Beginning.Committed query, int position) {
    findings.reach(HardCase.COMMITTED_CURSOR_SEEN);
    Seen seen = new Seen(query.query(), query.generation().value(), position);
    Map.Entry<Long, Integer> floor = floors.lowerEntry(seen.call().invoked());
    if (floor != null && position < floor.getValue()) {
      breach(Promise.CURSOR_NEVER_BACK, seen + " is behind an ok commit at " + floor.getValue());
    }
    for (Seen resume : resumes) {
      checkRises(resume, seen, resume.call().precedes(seen.call()));
      checkRises(seen, resume, seen.generation() < resume.generation());
    }
    for (Seen other : queries) {
      checkRises(other, seen, other.call().precedes(seen.call()));
      checkRises(seen, other, seen.call().precedes(other.call()));
    }
    checkWasCommitted(seen);
    queries.add(seen);
  }

  void checkBilledUpTo(int end) {
    int billed = floors.isEmpty() ? 0 : floors.lastEntry().getValue();
    if (billed < end) {
      breach(Promise.PROGRESS, "the group stuck at " + billed + " of " + end);
    }
  }

  private void checkResume(Stretch stretch, @Nullable Stretch before) {
    Seen seen = new Seen(stretch.first(), stretch.generation(), stretch.from());
    if (before != null) {
      findings.reach(stretch.from() < before.to() ? HardCase.REDELIVERY : HardCase.HANDOVER);
    }
    if (!resumes.isEmpty()) {
      checkRises(resumes.getLast(), seen, true);
    }
    checkWasCommitted(seen);
    resumes.add(seen);
  }

  private void checkRises(Seen earlier, Seen later, boolean ordered) {
    if (ordered && later.position() < earlier.position()) {
      breach(Promise.CURSOR_NEVER_BACK, earlier + " and then " + later);
    }
  }

  private void checkWasCommitted(Seen seen) {
    List<Call> causes =
        commits.getOrDefault(seen.position(), List.of()).stream()
            .filter(commit -> commit.invoked() <= seen.call().returned())
            .toList();
    if (causes.isEmpty() && seen.position() > 0) {
      breach(Promise.ONLY_OWNERS_COMMIT, "no holder had committed " + seen);
    } else if (!causes.isEmpty() && causes.stream().allMatch(Call::isUnknown)) {
      findings.reach(HardCase.UNKNOWN_COMMIT_TOOK_EFFECT);
    }
  }

  private void addCommits(Trail member) {
    List<Trail.Receipt> receipts = member.of(key);
    for (int i = 0; i < receipts.size(); i++) {
      int position = receipts.get(i).position() + 1;
      for (Call commit : member.commitsAfter(key, i)) {
        commits.computeIfAbsent(position, unused -> new ArrayList<>()).add(commit);
        if (commit.isOk()) {
          floors.merge(commit.returned(), position, Math::max);
        }
      }
    }
  }

  private static Promise brokenBy(Stretch before, Stretch inSameGeneration) {
    if (!inSameGeneration.sameMember(before)) {
      return Promise.ONE_MEMBER_FOR_A_KEY;
    }
    return inSameGeneration.from() > before.to() ? Promise.NO_GAPS : Promise.NO_REPLAY;
  }

  private void breach(Promise promise, String evidence) {
    findings.breach(promise, key + " in " + group + ": " + evidence);
  }
}
