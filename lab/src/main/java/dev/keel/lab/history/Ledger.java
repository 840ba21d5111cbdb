package dev.keel.lab.history;

import dev.keel.lab.rules.Fate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the committed cursor of one key in one group was seen, and whether it could be there.
 * Holders are put in order by generation, not by time, since a library may hand out records long
 * after it fetched them. That also catches a commit that lands behind a successor's back.
 */
final class Ledger {
  /** The committed cursor was at {@code position} during a call, in a generation. */
  private record Seen(Call call, long generation, int position) {}

  private final String group;
  private final Key key;
  private final int start;
  private final Findings findings;
  private final List<Seen> resumes = new ArrayList<>();
  private final List<Seen> queries = new ArrayList<>();

  /** The commits, ok or unknown, by the position at which their cursors stand. */
  private final Map<Integer, List<Call>> commits = new HashMap<>();

  // How far commits reached: those that were ok and the others by time, the former by generation.
  private final Peaks committed = new Peaks();
  private final Peaks doubtful = new Peaks();
  private final Peaks billed = new Peaks();

  /**
   * @param start the position at which the group began the key
   * @param receipts member by member
   */
  Ledger(String group, Key key, int start, List<Receipt> receipts, Findings findings) {
    this.group = group;
    this.key = key;
    this.start = start;
    this.findings = findings;
    receipts.stream().map(Receipt::trail).distinct().forEach(this::addCommits);
    Receipt before = null;
    for (Receipt receipt :
        receipts.stream().sorted(Comparator.comparingLong(Receipt::generation)).toList()) {
      if (before == null || isResume(before, receipt)) {
        addResume(before, receipt);
      }
      if (receipt.cover().succeededNanos() != Fate.NEVER) {
        billed.add(receipt.generation(), receipt.end());
      }
      before = receipt;
    }
  }

  void addQuery(Beginning.Committed query, int position) {
    findings.reach(HardCase.COMMITTED_CURSOR_SEEN);
    queries.add(new Seen(query.query(), query.generation().value(), position));
  }

  void checkBilledUpTo(int end) {
    int reached = committed.before(Fate.NEVER);
    if (reached < end) {
      breach(Promise.PROGRESS, "the group stuck at " + reached + " of " + end);
    }
  }

  void check() {
    Peaks byTime = new Peaks();
    Peaks byGeneration = new Peaks();
    List<Seen> sightings = Stream.concat(resumes.stream(), queries.stream()).toList();
    for (Seen seen : sightings) {
      byTime.add(seen.call().returned(), seen.position());
      byGeneration.add(seen.generation(), seen.position());
      checkWasCommitted(seen);
    }
    for (Seen resume : resumes) {
      checkFloor(resume, billed.before(resume.generation()), Promise.BILLED_ONCE);
      checkFloor(resume, byGeneration.before(resume.generation()), Promise.CURSOR_NEVER_BACK);
    }
    for (Seen query : queries) {
      long asked = query.call().invoked();
      int floor = Math.max(committed.before(asked), byTime.before(asked));
      checkFloor(query, floor, Promise.CURSOR_NEVER_BACK);
    }
  }

  /** Within a generation there is none, and one member that reads straight on makes none. */
  private static boolean isResume(Receipt before, Receipt receipt) {
    boolean readsOn =
        before.member() == receipt.member()
            && Math.max(0, receipt.fate().position()) == before.end();
    return before.generation() != receipt.generation() && !readsOn;
  }

  private void addResume(@Nullable Receipt before, Receipt first) {
    int position = Math.max(0, first.fate().position());
    resumes.add(new Seen(first.page().call(), first.generation(), position));
    if (before != null) {
      findings.reach(position < before.end() ? HardCase.REDELIVERY : HardCase.HANDOVER);
    }
  }

  private void addCommits(Trail member) {
    List<Receipt> receipts = member.of(key);
    for (int i = 0; i < receipts.size(); i++) {
      int position = receipts.get(i).end();
      for (Call commit : member.commitsAfter(receipts, i)) {
        commits.computeIfAbsent(position, unused -> new ArrayList<>()).add(commit);
        (commit.isOk() ? committed : doubtful).add(commit.returned(), position);
      }
    }
  }

  private void checkFloor(Seen seen, int floor, Promise promise) {
    if (seen.position() < floor) {
      breach(promise, seen + " is behind " + floor + ", where the cursor had been");
    }
  }

  private void checkWasCommitted(Seen seen) {
    List<Call> causes =
        commits.getOrDefault(seen.position(), List.of()).stream()
            .filter(commit -> commit.invoked() <= seen.call().returned())
            .toList();
    if (causes.isEmpty() && seen.position() != start) {
      breach(Promise.ONLY_OWNERS_COMMIT, "no holder had committed " + seen);
    } else if (seen.position() > start && causes.stream().allMatch(Call::isUnknown)) {
      findings.reach(HardCase.UNKNOWN_COMMIT_TOOK_EFFECT);
    } else if (seen.position() < doubtful.before(seen.call().invoked())) {
      findings.reach(HardCase.UNKNOWN_COMMIT_DROPPED);
    }
  }

  private void breach(Promise promise, String evidence) {
    findings.breach(promise, "%s in %s: %s", key, group, evidence);
  }
}
