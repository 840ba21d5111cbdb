package dev.keel.client.internal.session;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import dev.keel.runtime.access.Authenticator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts one question to broker after broker until one answers. The next is asked when the last has
 * failed, or has had its head start, which doubles each time. The third displaces the first, so a
 * client in trouble does not multiply its load.
 */
final class HedgedRequest<R> {

  private static final int MOST_IN_FLIGHT = 2;
  private static final List<Failure> ABOUT_THE_TOKEN =
      List.of(
          Authenticator.NOT_KNOWN_YET,
          Authenticator.IN_MINORITY,
          Authenticator.TOO_FEW_DISKS,
          Authenticator.OUT_OF_TOUCH,
          Authenticator.SUSPENDED);

  /**
   * @param abandon frees what the attempt holds. It may still be answered
   */
  record Attempt<R>(Consumer<Callback<R>> make, Runnable abandon) {}

  private final Loop loop;
  private final Deque<Attempt<R>> unmade;
  private final Deque<Attempt<R>> inFlight = new ArrayDeque<>();
  private final Callback<R> done;
  private Failure reason;
  private Duration headStart;
  private @Nullable Timer timer;
  private boolean finished;

  /** If no attempt succeeds, a reason that a broker gave is preferred to {@code silence}. */
  HedgedRequest(
      Loop loop,
      List<Attempt<R>> attempts,
      Duration firstHeadStart,
      Failure silence,
      Callback<R> done) {
    this.loop = loop;
    this.unmade = new ArrayDeque<>(attempts);
    this.headStart = firstHeadStart;
    this.reason = silence;
    this.done = done;
  }

  void attemptNext() {
    cancelTimer();
    if (unmade.isEmpty()) {
      if (inFlight.isEmpty()) {
        finish(Result.failed(reason));
      }
      return;
    }
    if (inFlight.size() == MOST_IN_FLIGHT) {
      inFlight.removeFirst().abandon().run();
    }
    Attempt<R> attempt = unmade.removeFirst();
    inFlight.add(attempt);
    timer =
        loop.schedule(
            headStart,
            () -> {
              headStart = headStart.multipliedBy(2);
              attemptNext();
            });
    attempt.make().accept(result -> answered(attempt, result));
  }

  private void answered(Attempt<R> attempt, Result<R> result) {
    if (finished) {
      return;
    }
    if (!(result instanceof Result.Failed<R>(var failure))) {
      finish(result);
    } else if (inFlight.remove(attempt)) {
      reason = failure.isTransient() && !ABOUT_THE_TOKEN.contains(failure) ? reason : failure;
      attemptNext();
    }
  }

  private void finish(Result<R> result) {
    finished = true;
    cancelTimer();
    done.complete(result);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
