package dev.keel.client.read;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.KeelException;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** One call of {@code poll} that has not been answered. */
final class Poll {
  /** How long past its wait a first poll holds out for the brokers, before it fails. */
  private static final long EXTRA_NANOS = Duration.ofSeconds(8).toNanos();

  private static final Duration LONGEST_WAIT = Duration.ofDays(1);

  private final int max;
  private final long waitsUntilNanos;
  private final BooleanSupplier abandoned;
  private final Callback<List<ReadRecord>> done;

  Poll(
      int max,
      long now,
      Duration wait,
      BooleanSupplier abandoned,
      Callback<List<ReadRecord>> done) {
    if (max < 1) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, "Ask for at least one record.");
    }
    this.max = max;
    this.waitsUntilNanos =
        now + Math.clamp(TimeUnit.NANOSECONDS.convert(wait), 0, LONGEST_WAIT.toNanos());
    this.abandoned = abandoned;
    this.done = done;
  }

  int max() {
    return max;
  }

  boolean hasWaited(long now) {
    return now - waitsUntilNanos >= 0;
  }

  boolean isOverdue(long now) {
    return hasWaited(now - EXTRA_NANOS);
  }

  /** When it will have waited, or if it has, when it will be overdue. */
  long nextDeadlineNanos(long now) {
    return waitsUntilNanos + (hasWaited(now) ? EXTRA_NANOS : 0);
  }

  boolean isAbandoned() {
    return abandoned.getAsBoolean();
  }

  void complete(Result<List<ReadRecord>> result) {
    done.complete(result);
  }
}
