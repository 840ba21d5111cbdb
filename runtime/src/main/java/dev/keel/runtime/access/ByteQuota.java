package dev.keel.runtime.access;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.result.Failure;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A token bucket for one access token's bytes in one direction. A transfer is charged whole and may
 * overdraw the bucket, so no batch is too large to pass. The next one waits until the debt is paid.
 */
public final class ByteQuota {
  public static final ByteQuota UNLIMITED = new ByteQuota(AccessPolicy.NO_QUOTA);
  public static final Failure EXCEEDED =
      Failure.refused(
          ErrorCode.OVERLOADED, "The access token is over its quota of bytes a second: slow down.");

  /** The bucket holds one second's worth. */
  private static final long BURST_NANOS = 1_000_000_000L;

  private static final long NEVER_CHARGED = Long.MIN_VALUE;

  private final long bytesPerSecond;
  private final AtomicLong fullAtNanos = new AtomicLong(NEVER_CHARGED);

  ByteQuota(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public boolean isLimited() {
    return bytesPerSecond != AccessPolicy.NO_QUOTA;
  }

  /** How long the next transfer must wait, or zero. */
  public long delayNanos(long nowNanos) {
    return Math.max(0, untilFull(fullAtNanos.get(), nowNanos) - BURST_NANOS);
  }

  public void charge(long bytes, long nowNanos) {
    if (isLimited()) {
      long costNanos = (long) (bytes * 1e9 / bytesPerSecond);
      fullAtNanos.updateAndGet(fullAt -> nowNanos + untilFull(fullAt, nowNanos) + costNanos);
    }
  }

  private static long untilFull(long fullAt, long nowNanos) {
    return fullAt == NEVER_CHARGED ? 0 : Math.max(0, fullAt - nowNanos);
  }
}
