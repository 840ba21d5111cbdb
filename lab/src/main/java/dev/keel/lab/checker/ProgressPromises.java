package dev.keel.lab.checker;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Audit;
import dev.keel.lab.checker.Operation.Commit;
import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.Healed;
import dev.keel.lab.checker.Operation.InGroup;
import dev.keel.lab.checker.Operation.Open;
import dev.keel.lab.checker.Operation.Produce;
import dev.keel.lab.checker.Operation.Receiving;
import dev.keel.lab.checker.rules.RecordOutcome;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Nothing sticks: whoever keeps asking is served in time, and is given what was acknowledged. */
final class ProgressPromises {
  /** What a client asks for again and again. */
  private record RepeatedCall(String client, String host, Class<?> kind, Object subject) {}

  /** A run of attempts, with hardly a break, that got nothing. */
  private record Wait(long since, long until) {}

  /** A member cannot have waited for a record since before it had its key. */
  private record KeyOwnership(Generation generation, long since) {}

  private final History history;
  private final ObservedLogs logs;
  private final FaultTimeline faultTimeline;
  private final VerdictBuilder findings;
  private final ShortTimeouts shortTimeouts;
  private final Map<RepeatedCall, Wait> waits = new HashMap<>();
  private final Map<String, KeyOwnership> ownerships = new HashMap<>();
  private final Map<List<String>, FencingToken> commitTokens = new HashMap<>();
  private final long healed;

  ProgressPromises(
      History history, ObservedLogs logs, FaultTimeline faultTimeline, VerdictBuilder findings) {
    this.history = history;
    this.logs = logs;
    this.faultTimeline = faultTimeline;
    this.findings = findings;
    this.shortTimeouts = new ShortTimeouts(history);
    this.healed =
        history
            .all(Healed.class)
            .mapToLong(end -> end.call().returned())
            .min()
            .orElse(RecordOutcome.NEVER);
  }

  void check() {
    LivenessDeadlines deadlines = faultTimeline.deadlines();
    for (Operation operation : history.operations()) {
      switch (operation) {
        case Produce produce when shortTimeouts.isHasty(produce) -> checkHasty(produce);
        case Produce produce -> {
          checkCall(produce, produce.event().key(), deadlines.failover(), Promise.PROGRESS);
          checkAfterHealing(produce);
        }
        case Commit commit ->
            checkCall(commit, commit.group(), deadlines.failover(), Promise.PROGRESS);
        case Audit audit -> {}
        case Receiving page -> checkPage(page);
        case InGroup other ->
            checkCall(other, other.group(), deadlines.settling(), Promise.SETTLES);
        case Open open -> checkCall(open, open.topic(), deadlines.settling(), Promise.SETTLES);
        default -> {}
      }
    }
  }

  private void checkCall(Operation operation, Object subject, Duration allowed, Promise promise) {
    CallRecord call = operation.call();
    long since = waitingSince(operation, subject, isStaleAgain(operation) || call.isUnserved());
    if (isLate(call, since, allowed)) {
      breach(promise, operation, since);
    }
    if (faultTimeline.livenessWindows().isTimedDuringLoss(call.invoked())
        && faultTimeline.isProgressOwed(call.host(), since, call.returned())) {
      findings.reach(CoverageCase.TIMED_DURING_LOSS);
    }
  }

  /**
   * Whether a commit found its token stale just after the member had replaced it. A run of those
   * keeps a member from releasing in time, however promptly it answers.
   */
  private boolean isStaleAgain(Operation operation) {
    if (!(operation instanceof Commit commit) || commit.token() == null) {
      return false;
    }
    CallRecord call = commit.call();
    var previous = commitTokens.put(List.of(call.client(), call.host()), commit.token());
    return call.isStale() && previous != null && commit.token().isAfter(previous);
  }

  /** One that gives up early must get some record into its topic, once it leaves Keel time. */
  private void checkHasty(Produce produce) {
    CallRecord call = produce.call();
    Duration allowed = faultTimeline.deadlines().failover();
    long since = waitingSince(produce, produce.event().key().topic(), call.isUnserved());
    if (isLate(call, since, allowed)
        && isLate(call, shortTimeouts.hadTimeSince(produce, since), allowed)) {
      breach(Promise.PROGRESS, produce, since);
    }
  }

  /** Records are late if they were acknowledged long before, while their reader got nothing. */
  private void checkPage(Receiving page) {
    CallRecord call = page.call();
    boolean idle = page.events().isEmpty() && (call.isOk() || call.isUnserved());
    long ready = Math.max(waitingSince(page, "", idle), ownershipOf(page));
    long since =
        page.events().stream()
            .map(logs::find)
            .filter(Objects::nonNull)
            .mapToLong(record -> Math.max(ready, record.knownNanos()))
            .reduce(call.returned(), Math::min);
    Duration allowed = faultTimeline.deadlines().failover();
    if (isLate(call, since, allowed)) {
      breach(Promise.PROGRESS, page, since);
    }
  }

  private void checkAfterHealing(Produce produce) {
    CallRecord call = produce.call();
    if (healed < call.invoked()
        && call.isUnserved()
        && !call.failedWith(ErrorCode.CLOSED)
        && !faultTimeline.livenessWindows().isInGrace(call.invoked())
        && faultTimeline.isProgressOwed(call.host(), call.invoked(), call.returned())) {
      findings.breach(Promise.PROGRESS, "%s came after healing", produce);
    }
  }

  private boolean isLate(CallRecord call, long since, Duration allowed) {
    return faultTimeline.livenessWindows().isOverdue(since, call.returned(), allowed)
        && faultTimeline.isProgressOwed(call.host(), since, call.returned());
  }

  private void breach(Promise promise, Operation late, long since) {
    CallRecord call = late.call();
    findings.breach(
        promise,
        "%s of %s on \"%s\" ended a wait of %d ms, since %d",
        late.getClass().getSimpleName(),
        call,
        call.host(),
        Duration.ofNanos(call.returned() - since).toMillis(),
        since);
  }

  /** When the client began to ask for this. If it was in vain, the wait goes on. */
  private long waitingSince(Operation operation, Object subject, boolean inVain) {
    CallRecord call = operation.call();
    RepeatedCall repeatedCall =
        new RepeatedCall(call.client(), call.host(), operation.getClass(), subject);
    Wait wait = waits.remove(repeatedCall);
    long longestBreak = faultTimeline.deadlines().failover().toNanos() / 4;
    boolean goesOn = wait != null && call.invoked() - wait.until() <= longestBreak;
    long since = goesOn ? Math.min(requireNonNull(wait).since(), call.invoked()) : call.invoked();
    if (inVain) {
      waits.put(repeatedCall, new Wait(since, call.returned()));
    }
    return since;
  }

  private long ownershipOf(Receiving page) {
    if (!(page instanceof Fetch fetch && fetch.call().isOk())) {
      return Long.MIN_VALUE;
    }
    CallRecord call = fetch.call();
    KeyOwnership now =
        new KeyOwnership(
            fetch.generation(), fetch.token() == null ? call.returned() : call.invoked());
    return ownerships
        .merge(
            call.client(),
            now,
            (old, next) -> old.generation().equals(next.generation()) ? old : next)
        .since();
  }
}
