package dev.keel.runtime.rpc;

import java.time.Duration;

/**
 * How much silence one link takes for a death. A peer that keeps answering soon after it was given
 * up is only busy, and giving it up makes it busier, with reconnections, resends and seals. So from
 * the second such mistake on, each doubles the link's patience. They are soon forgotten, and one
 * alone changes nothing, since patience is paid for at the next real failure.
 */
final class Suspicion {
  private static final int MOST_MISTAKES = 3;
  private static final Duration SOON = Duration.ofSeconds(3);
  private static final Duration TO_FORGET_THE_FIRST = Duration.ofSeconds(4);
  private static final Duration TO_FORGET_A_LATER = Duration.ofSeconds(7);

  private final Patience patience;
  private int mistakes;

  // In the link's ticks.
  private long mistakenUntil;
  private long forgetAt;

  Suspicion(Patience patience) {
    this.patience = patience;
  }

  int ticksToGiveUp(long now) {
    forget(now);
    return patience.ticksToGiveUp() << Math.max(0, mistakes - 1);
  }

  void raised(long now) {
    mistakenUntil = now + patience.ticksIn(SOON);
  }

  /** A peer that needed the added patience earns more, and one that is still slow keeps it. */
  void heard(long now, int silence) {
    if (now < mistakenUntil || silence >= patience.ticksToGiveUp()) {
      forget(now);
      mistakes = Math.min(mistakes + 1, MOST_MISTAKES);
      forgetAt = now + ticksToForgetOne();
      mistakenUntil = 0;
    } else if (mistakes > 1 && silence > patience.ticksToPing()) {
      forgetAt = now + ticksToForgetOne();
    }
  }

  private void forget(long now) {
    while (mistakes > 0 && now >= forgetAt) {
      mistakes--;
      forgetAt += ticksToForgetOne();
    }
  }

  private long ticksToForgetOne() {
    return patience.ticksIn(mistakes > 1 ? TO_FORGET_A_LATER : TO_FORGET_THE_FIRST);
  }
}
