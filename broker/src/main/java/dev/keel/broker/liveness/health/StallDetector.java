package dev.keel.broker.liveness.health;

import java.time.Duration;

/**
 * Tells a broker that keeps stalling from one that stalled once. Lost time runs up a debt, which
 * good time pays off more slowly. The broker limps from when the debt is high until it is all paid.
 */
final class StallDetector {
  /** One long pause is dealt with by failing over, and says little about the next minute. */
  private static final long MOST_FOR_ONE_STALL_NANOS = Duration.ofMillis(500).toNanos();

  private static final long HIGHEST_DEBT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int GOOD_TIME_TO_PAY_FOR_LOST = 4;

  private final long noticeableNanos;
  private final long limpingDebtNanos;
  private long debtNanos;
  private boolean limping;

  /** A wait shorter than {@code noticeable} counts as good time. */
  StallDetector(Duration noticeable, Duration limpingDebt) {
    this.limpingDebtNanos = limpingDebt.toNanos();
    this.noticeableNanos = noticeable.toNanos();
  }

  /** Takes in a stretch of time, and the longest that anything was kept waiting during it. */
  void note(Duration elapsed, Duration longestWait) {
    long change =
        longestWait.toNanos() >= noticeableNanos
            ? Math.min(elapsed.toNanos(), MOST_FOR_ONE_STALL_NANOS)
            : -elapsed.toNanos() / GOOD_TIME_TO_PAY_FOR_LOST;
    debtNanos = Math.clamp(debtNanos + change, 0, HIGHEST_DEBT_NANOS);
    limping = debtNanos >= (limping ? 1 : limpingDebtNanos);
  }

  boolean isLimping() {
    return limping;
  }
}
