package dev.keel.client.read;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.KeelException;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One call of {@code poll} that has not been answered. */
final class Poll {
  /** How long past its wait a first poll holds out for the brokers, before it fails. */
  private static final Duration EXTRA = Duration.ofSeconds(8);

  private static final Duration LONGEST_WAIT = Duration.ofDays(1);

  private final int max;
  private final BooleanSupplier abandoned;
  private final Callback<List<ReadRecord>> done;
  private @Nullable Timer timer;
  private boolean waited;
  private boolean overdue;

  Poll(int max, BooleanSupplier abandoned, Callback<List<ReadRecord>> done) {
    if (max < 1) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, "Ask for at least one record.");
    }
    this.max = max;
    this.abandoned = abandoned;
    this.done = done;
  }

  /** Starts the clock. {@code review} runs when the wait is over, and again when it is overdue. */
  void start(Loop loop, Duration wait, Runnable review) {
    timer =
        loop.schedule(
            Collections.min(List.of(wait, LONGEST_WAIT)),
            () -> {
              waited = true;
              timer =
                  loop.schedule(
                      EXTRA,
                      () -> {
                        overdue = true;
                        review.run();
                      });
              review.run();
            });
  }

  int max() {
    return max;
  }

  boolean hasWaited() {
    return waited;
  }

  boolean isAbandoned() {
    return abandoned.getAsBoolean();
  }

  boolean isOverdue() {
    return overdue;
  }

  void complete(Result<List<ReadRecord>> result) {
    if (timer != null) {
      timer.cancel();
    }
    done.complete(result);
  }
}
