package dev.keel.broker.liveness;

import dev.keel.runtime.Loop;
import java.time.Duration;

/**
 * The time that a broker in doubt lets pass before a count may decide. A link that has just failed
 * needs it to dial again. It goes by the clock, since a slow broker's rounds are few; but a round
 * is credited with only so much, since no link dials while its broker is paused.
 */
final class ReconnectGracePeriod {
  private static final long LENGTH_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MOST_NANOS_A_ROUND = LENGTH_NANOS / 2;

  private final Loop loop;
  private long lastRoundNanos;
  private long passedNanos;
  private boolean begun;

  ReconnectGracePeriod(Loop loop) {
    this.loop = loop;
    this.lastRoundNanos = loop.nanoTime();
  }

  void noteRound() {
    long now = loop.nanoTime();
    if (begun) {
      passedNanos += Math.min(now - lastRoundNanos, MOST_NANOS_A_ROUND);
    }
    lastRoundNanos = now;
  }

  void begin() {
    begun = true;
  }

  void reset() {
    begun = false;
    passedNanos = 0;
  }

  boolean hasBegun() {
    return begun;
  }

  boolean isOver() {
    return passedNanos >= LENGTH_NANOS;
  }
}
