package dev.keel.lab.checker;

import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the observed values of the committed cursor of one key in one group. Holders are put in
 * order by generation, not by time, since a library may hand out records long after it fetched
 * them. That also catches a commit that lands behind a successor's back.
 */
final class CommittedCursorModel {
  /** The committed cursor was at {@code position} during a call, in a generation. */
  private record Seen(CallRecord call, long generation, int position) {}

  private final String group;
  private final TopicKey key;
  private final int start;
  private final VerdictBuilder findings;
  private final List<Seen> resumes = new ArrayList<>();
  private final List<Seen> queries = new ArrayList<>();

  /** The commits, ok or unknown, by the position at which their cursors stand. */
  private final Map<Integer, List<CallRecord>> commits = new HashMap<>();

  // How far commits reached: those that were ok and the others by time, the former by generation.
  private final HighestPositions committed = new HighestPositions();
  private final HighestPositions doubtful = new HighestPositions();
  private final HighestPositions billed = new HighestPositions();

  /**
   * @param start the position at which the group began the key
   * @param receipts member by member
   */
  CommittedCursorModel(
      String group,
      TopicKey key,
      int start,
      List<ReceivedRecord> receipts,
      VerdictBuilder findings) {
    this.group = group;
    this.key = key;
    this.start = start;
    this.findings = findings;
    receipts.stream().map(ReceivedRecord::trace).distinct().forEach(this::addCommits);
    ReceivedRecord before = null;
    for (ReceivedRecord receipt :
        receipts.stream().sorted(Comparator.comparingLong(ReceivedRecord::generation)).toList()) {
      if (before == null || isResume(before, receipt)) {
        addResume(before, receipt);
      }
      if (receipt.cover().succeededNanos() != RecordOutcome.NEVER) {
        billed.add(receipt.generation(), receipt.end());
      }
      before = receipt;
    }
  }

  void addQuery(ReadStart.Committed query, int position) {
    findings.reach(CoverageCase.COMMITTED_CURSOR_SEEN);
    queries.add(new Seen(query.query(), query.generation().value(), position));
  }

  void checkBilledUpTo(int end) {
    int reached = committed.before(RecordOutcome.NEVER);
    if (reached < end) {
      breach(Promise.PROGRESS, "the group stuck at " + reached + " of " + end);
    }
  }

  void check() {
    HighestPositions byTime = new HighestPositions();
    HighestPositions byGeneration = new HighestPositions();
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
  private static boolean isResume(ReceivedRecord before, ReceivedRecord receipt) {
    boolean readsOn =
        before.member() == receipt.member()
            && Math.max(0, receipt.fate().position()) == before.end();
    return before.generation() != receipt.generation() && !readsOn;
  }

  private void addResume(@Nullable ReceivedRecord before, ReceivedRecord first) {
    int position = Math.max(0, first.fate().position());
    resumes.add(new Seen(first.page().call(), first.generation(), position));
    if (before != null) {
      findings.reach(position < before.end() ? CoverageCase.REDELIVERY : CoverageCase.HANDOVER);
    }
  }

  private void addCommits(ClientTrace member) {
    List<ReceivedRecord> receipts = member.of(key);
    for (int i = 0; i < receipts.size(); i++) {
      int position = receipts.get(i).end();
      for (CallRecord commit : member.commitsAfter(receipts, i)) {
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
    List<CallRecord> causes =
        commits.getOrDefault(seen.position(), List.of()).stream()
            .filter(commit -> commit.invoked() <= seen.call().returned())
            .toList();
    if (causes.isEmpty() && seen.position() != start) {
      breach(Promise.ONLY_OWNERS_COMMIT, "no holder had committed " + seen);
    } else if (seen.position() > start && causes.stream().allMatch(CallRecord::isUnknown)) {
      findings.reach(CoverageCase.UNKNOWN_COMMIT_TOOK_EFFECT);
    } else if (seen.position() < doubtful.before(seen.call().invoked())) {
      findings.reach(CoverageCase.UNKNOWN_COMMIT_DROPPED);
    }
  }

  private void breach(Promise promise, String evidence) {
    findings.breach(promise, "%s in %s: %s", key, group, evidence);
  }
}
