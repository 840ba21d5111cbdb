package dev.keel.client.internal.group;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.GroupRequest.Sync;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Asks the coordinator for one member's assignment, with one request in flight at most. It retries
 * until the coordinator answers, and backs off while the token does not advance.
 */
final class AssignmentSync {
  private final ClientSession session;
  private final MemberRef memberRef;
  private final Callback<Assignment> onAssignment;
  private final LongConsumer onConfirmed;
  private final List<Runnable> syncListeners = new ArrayList<>();
  private FencingToken latestToken;
  private int attemptsWithoutProgress;
  private boolean requested;
  private boolean inFlight;
  private boolean recheck;
  private boolean stopped;

  /**
   * {@code onAssignment} gets each assignment, and a failure only when the member's session has
   * expired or its access token is refused. After an assignment, {@code onConfirmed} gets the time
   * at which it was asked for.
   */
  AssignmentSync(
      ClientSession session,
      MemberRef memberRef,
      FencingToken token,
      Callback<Assignment> onAssignment,
      LongConsumer onConfirmed) {
    this.session = session;
    this.memberRef = memberRef;
    this.latestToken = token;
    this.onAssignment = onAssignment;
    this.onConfirmed = onConfirmed;
  }

  void request() {
    requested = true;
    if (!inFlight) {
      inFlight = true;
      session.retries().after(attemptsWithoutProgress, this::send);
    }
  }

  /** Runs {@code next} after an attempt that begins later than now, however that ends. */
  void afterNextSync(Runnable next) {
    syncListeners.add(next);
    request();
  }

  /** Has the coordinator first check whether the topics have been recreated. */
  void recheckTopics() {
    recheck = true;
    attemptsWithoutProgress++;
    request();
  }

  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  private void send() {
    List<Runnable> waiting = List.copyOf(syncListeners);
    syncListeners.clear();
    requested = false;
    if (stopped) {
      finishAttempt(waiting);
      return;
    }
    long sentNanos = session.loop().nanoTime();
    session.call(
        new Sync(memberRef.group(), memberRef.member(), recheck),
        result -> {
          if (!stopped) {
            Callback.of(this::answered, this::failed).complete(result);
          }
          if (!stopped && result instanceof Result.Ok) {
            onConfirmed.accept(sentNanos);
          }
          finishAttempt(waiting);
        });
  }

  private void answered(Assignment assignment) {
    attemptsWithoutProgress =
        assignment.token().isAfter(latestToken) ? 0 : attemptsWithoutProgress + 1;
    latestToken = assignment.token();
    recheck = false;
    onAssignment.ok(assignment);
  }

  private void failed(Failure failure) {
    if (failure.code() == ErrorCode.UNKNOWN_MEMBER || failure.isAccessDenied()) {
      onAssignment.fail(failure);
    } else {
      attemptsWithoutProgress++;
      requested = true;
    }
  }

  private void finishAttempt(List<Runnable> waiting) {
    inFlight = false;
    waiting.forEach(Runnable::run);
    if (requested) {
      request();
    }
  }
}
