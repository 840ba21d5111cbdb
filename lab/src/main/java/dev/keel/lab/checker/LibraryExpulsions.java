package dev.keel.lab.checker;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Commit;
import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.InGroup;
import dev.keel.lab.checker.Operation.Leave;
import dev.keel.protocol.group.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The client library sends a member's heartbeats and releases, so the history shows neither. But on
 * a healthy host it is never silent, and it releases as soon as the application has committed. So a
 * member that commits promptly must keep its place, whether or not it is asked to release.
 */
record LibraryExpulsions(FaultTimeline faultTimeline, VerdictBuilder findings) {
  private static final long TIMEOUT = Member.SESSION_TIMEOUT.toNanos();

  /** The application's share of the time for a release. The rest is Keel's. */
  private static final long PROMPT = Member.RELEASE_TIMEOUT.toNanos() / 2;

  /** A fetch that gave records, and how many the member had received by its end. */
  private record Uncommitted(int received, long since) {}

  /** Judges the operations of one member, if it failed with {@code UNKNOWN_MEMBER}. */
  void check(List<InGroup> stay) {
    long lastMember = stay.getFirst().call().invoked();
    for (int i = 0; i < stay.size() && !(stay.get(i) instanceof Leave); i++) {
      CallRecord call = stay.get(i).call();
      if (call.failedWith(ErrorCode.UNKNOWN_MEMBER)) {
        // A timeout that began this early could have run out unnoticed.
        checkDenial(stay.subList(0, i + 1), lastMember - 2 * TIMEOUT);
        return;
      }
      if (call.isOk() && stay.get(i) instanceof Commit) {
        lastMember = call.invoked();
      }
    }
  }

  private void checkDenial(List<InGroup> untilDenial, long from) {
    CallRecord denial = untilDenial.getLast().call();
    if (faultTimeline.livenessWindows().promisesProgressThroughout(from, denial.returned())
        && faultTimeline.isProgressOwed(denial.host(), from, denial.returned())
        && committedPromptly(untilDenial, from)) {
      findings.breach(
          Promise.PROGRESS, "%s, though it had committed in time", untilDenial.getLast());
    }
  }

  private static boolean committedPromptly(List<InGroup> operations, long from) {
    Deque<Uncommitted> uncommitted = new ArrayDeque<>();
    int received = 0;
    for (InGroup operation : operations) {
      CallRecord call = operation.call();
      Uncommitted oldest = uncommitted.peekFirst();
      if (oldest != null && call.invoked() > Math.max(from, oldest.since() + PROMPT)) {
        return false;
      }
      if (operation instanceof Fetch fetch && !fetch.events().isEmpty()) {
        received += fetch.events().size();
        uncommitted.add(new Uncommitted(received, call.returned()));
      } else if (operation instanceof Commit commit && call.isOk()) {
        uncommitted.removeIf(each -> each.received() <= commit.cursor().received());
      }
    }
    return true;
  }
}
