package dev.keel.lab.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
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
  private final List<Trail> members;
  private final Findings findings;
  private final List<Stretch> stretches;
  private final List<Seen> resumes = new ArrayList<>();
  private final List<Seen> queries = new ArrayList<>();

  Ledger(String group, Key key, List<Trail> members, Findings findings) {
    this.group = group;
    this.key = key;
    this.members = members.stream().filter(member -> !member.of(key).isEmpty()).toList();
    this.findings = findings;
    this.stretches =
        this.members.stream()
            .flatMap(member -> Stretch.cut(member.of(key), member.covered(Call::isOk)).stream())
            .sorted(Comparator.comparingLong(Stretch::generation))
            .toList();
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
    int floor = committedBy(commit -> commit.precedes(seen.call()));
    if (position < floor) {
      breach(Promise.CURSOR_NEVER_BACK, seen + " is behind an ok commit at " + floor);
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
    int billed = committedBy(Call::isOk);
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
    List<Call> commits =
        members.stream()
            .flatMap(member -> member.commitsAt(key, seen.position()))
            .filter(commit -> commit.invoked() <= seen.call().returned())
            .toList();
    if (commits.isEmpty() && seen.position() > 0) {
      breach(Promise.ONLY_OWNERS_COMMIT, "no holder had committed " + seen);
    } else if (!commits.isEmpty() && commits.stream().allMatch(Call::isUnknown)) {
      findings.reach(HardCase.UNKNOWN_COMMIT_TOOK_EFFECT);
    }
  }

  private int committedBy(Predicate<Call> commits) {
    return members.stream()
        .mapToInt(member -> member.positionAfter(member.covered(commits), key).orElse(0))
        .reduce(0, Math::max);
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
