package dev.keel.broker.liveness.health;

import java.time.Duration;

/**
 * Detects a broker that stalls repeatedly, and ignores a single stall. Stalled time raises a score,
 * which healthy time lowers more slowly. The broker counts as stalling from when the score reaches
 * the threshold until it is back at zero.
 */
final class StallDetector {
  /** One long pause is handled by failover, and says little about the next minute. */
  private static final long MAX_PER_STALL_NANOS = Duration.ofMillis(500).toNanos();

  private static final long MAX_SCORE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int DECAY_DIVISOR = 4;

  private final long minStallNanos;
  private final long thresholdNanos;
  private long scoreNanos;
  private boolean stalling;

  /** A wait shorter than {@code minStall} counts as healthy time. */
  StallDetector(Duration minStall, Duration threshold) {
    this.thresholdNanos = threshold.toNanos();
    this.minStallNanos = minStall.toNanos();
  }

  /** Records an interval, and the longest delay of a tick or a flush during it. */
  void sample(Duration elapsed, Duration longestWait) {
    long change =
        longestWait.toNanos() >= minStallNanos
            ? Math.min(elapsed.toNanos(), MAX_PER_STALL_NANOS)
            : -elapsed.toNanos() / DECAY_DIVISOR;
    scoreNanos = Math.clamp(scoreNanos + change, 0, MAX_SCORE_NANOS);
    stalling = scoreNanos >= (stalling ? 1 : thresholdNanos);
  }

  boolean isStalling() {
    return stalling;
  }
}
