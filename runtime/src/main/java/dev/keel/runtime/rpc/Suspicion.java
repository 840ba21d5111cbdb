package dev.keel.runtime.rpc;

import java.time.Duration;

/**
 * How much silence one link takes for a death. A peer that answers again soon after it was given up
 * was only busy, and giving it up made it busier, with reconnections, resends and seals. So each
 * such mistake doubles the link's patience, and each calm stretch halves it again.
 */
final class Suspicion {
  private static final int MOST_DOUBLINGS = 2;
  private static final Duration SOON = Duration.ofSeconds(3);
  private static final Duration CALM = Duration.ofSeconds(20);

  private final Patience patience;
  private int doublings;

  // In the link's ticks.
  private long mistakenUntil;
  private long calmAt;

  Suspicion(Patience patience) {
    this.patience = patience;
  }

  int ticksToGiveUp(long now) {
    for (; doublings > 0 && now >= calmAt; doublings--) {
      calmAt += patience.ticksIn(CALM);
    }
    return patience.ticksToGiveUp() << doublings;
  }

  void raised(long now) {
    mistakenUntil = now + patience.ticksIn(SOON);
  }

  void allayed(long now) {
    if (now < mistakenUntil) {
      doublings = Math.min(doublings + 1, MOST_DOUBLINGS);
      calmAt = now + patience.ticksIn(CALM);
    }
    mistakenUntil = 0;
  }
}
