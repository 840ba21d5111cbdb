package dev.keel.broker.delivery;

import dev.keel.runtime.Loop;
import java.time.Duration;

/**
 * A token bucket for the bytes that lagging streams read from disk. Unthrottled, they would fill
 * the device's queue, the loops' turns and the young generation, all of which live streams wait
 * for.
 *
 * <p>Besides a fixed rate, each byte delivered live earns a token, so a lagging reader of a busy
 * topic still catches up. A broker with no live deliveries has nobody to protect, and does not
 * throttle.
 */
final class HistoryThrottle {
  private static final long BYTES_PER_SECOND = 64 << 20;
  private static final long BURST_BYTES = 2 << 20;

  /** Reads near a segment's end are charged but never wait, so they could run up any debt. */
  private static final long MAX_DEBT_BYTES = BYTES_PER_SECOND;

  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final Loop loop;
  private long tokens = BURST_BYTES;
  private long liveBytes;
  private long refilledNanos;
  private long liveUntilNanos;

  HistoryThrottle(Loop loop) {
    this.loop = loop;
    this.refilledNanos = loop.nanoTime();
    this.liveUntilNanos = refilledNanos;
  }

  void onLiveDelivery(int bytes) {
    liveBytes += bytes;
  }

  /** A negative charge returns what a read did not use. */
  void charge(int bytes) {
    refill();
    tokens = Math.max(tokens - bytes, -MAX_DEBT_BYTES);
  }

  boolean allowsRead() {
    refill();
    return tokens > 0;
  }

  private void refill() {
    long now = loop.nanoTime();
    if (liveBytes > 0) {
      liveUntilNanos = now + SECOND_NANOS;
    }
    long earned = Math.min(now - refilledNanos, 2 * SECOND_NANOS) * BYTES_PER_SECOND / SECOND_NANOS;
    tokens =
        now - liveUntilNanos < 0 ? Math.min(tokens + earned + liveBytes, BURST_BYTES) : BURST_BYTES;
    refilledNanos = now;
    liveBytes = 0;
  }
}
