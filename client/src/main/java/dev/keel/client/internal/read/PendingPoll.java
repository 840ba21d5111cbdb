package dev.keel.client.internal.read;

import dev.keel.client.ReadRecord;
import dev.keel.client.internal.session.CancellableCallback;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One call of {@code poll} that has not been answered. */
final class PendingPoll {
  /** How long past its wait a first poll waits for unreachable brokers, before it fails. */
  private static final long GRACE_NANOS = Duration.ofSeconds(8).toNanos();

  /** How long past its wait it lets its streams pass over other keys' records to find its own. */
  private static final long SCAN_NANOS = Duration.ofSeconds(4).toNanos();

  private static final Duration MAX_WAIT = Duration.ofDays(1);
  private static final long ROUNDING_NANOS = (1 << 20) - 1;

  private final int max;
  private final long waitsUntilNanos;
  private final CancellableCallback<List<ReadRecord>> done;

  PendingPoll(int max, long now, Duration wait, CancellableCallback<List<ReadRecord>> done) {
    if (max < 1) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, "Ask for at least one record.");
    }
    this.max = max;
    this.waitsUntilNanos =
        now + Math.clamp(TimeUnit.NANOSECONDS.convert(wait), 0, MAX_WAIT.toNanos());
    this.done = done;
  }

  int max() {
    return max;
  }

  boolean hasWaited(long now) {
    return now - waitsUntilNanos >= 0;
  }

  boolean hasScannedLongEnough(long now) {
    return hasWaited(now - SCAN_NANOS);
  }

  boolean isOverdue(long now) {
    return hasWaited(now - GRACE_NANOS);
  }

  /**
   * The end of the poll's wait or, after that, of its grace period. It is rounded up, so that polls
   * with about the same deadline share a timer.
   */
  long nextDeadlineNanos(long now) {
    return (waitsUntilNanos + (hasWaited(now) ? GRACE_NANOS : 0)) | ROUNDING_NANOS;
  }

  boolean isCancelled() {
    return done.isCancelled();
  }

  void complete(Result<List<ReadRecord>> result) {
    done.complete(result);
  }
}
