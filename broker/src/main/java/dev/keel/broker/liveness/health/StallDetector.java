package dev.keel.broker.liveness.health;

import java.time.Duration;

/**
 * Tells a broker that keeps stalling from one that stalled once. Lost time runs up a debt, which
 * good time pays off more slowly. The broker limps from when the debt is high until it is all paid.
 */
final class StallDetector {
  /** One long pause is dealt with by failing over, and says little about the next minute. */
  private static final long MAX_PER_STALL_NANOS = Duration.ofMillis(500).toNanos();

  private static final long MAX_SCORE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int DECAY_DIVISOR = 4;

  private final long minStallNanos;
  private final long thresholdNanos;
  private long scoreNanos;
  private boolean stalling;

  /** A wait shorter than {@code minStall} counts as good time. */
  StallDetector(Duration minStall, Duration threshold) {
    this.thresholdNanos = threshold.toNanos();
    this.minStallNanos = minStall.toNanos();
  }

  /** Takes in a stretch of time, and the longest that anything was kept waiting during it. */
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
