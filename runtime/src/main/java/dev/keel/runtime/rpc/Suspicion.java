package dev.keel.runtime.rpc;

import java.time.Duration;

/**
 * How much silence one link takes for a death. A peer that answers again soon after it was given up
 * may only have been busy, and giving it up made it busier, with reconnections, resends and seals.
 * So each such mistake doubles the link's patience, but only for as long as the peer goes on being
 * slow. One that is prompt again was paused or cut off, and its next loss must be noticed at once.
 */
final class Suspicion {
  private static final int MOST_DOUBLINGS = 2;
  private static final Duration SOON = Duration.ofSeconds(3);

  /** Longer than the longest patience, so that one slow answer carries it on to the next. */
  private static final Duration CALM = Duration.ofSeconds(4);

  private static final long NEVER = Long.MAX_VALUE;

  private final Patience patience;
  private int doublings;

  // In the link's ticks.
  private long accusedAt = NEVER;
  private long mistakenUntil;
  private long calmAt;

  Suspicion(Patience patience) {
    this.patience = patience;
  }

  /** Whether so many ticks of silence are too many. */
  boolean isRoused(int silentTicks, long now) {
    if (now >= calmAt) {
      doublings = 0;
    }
    int ticks = patience.ticksToGiveUp();
    if (accusedAt == NEVER || doublings > 0) {
      return silentTicks >= ticks << doublings;
    }
    return silentTicks >= ticks * 2 / 3 || now - accusedAt >= ticks / 3;
  }

  /**
   * Others have missed the peer too. So until it is heard from, less silence is enough, and a ping
   * that is sent now gets only a third of the usual time.
   */
  void accuse(long now) {
    accusedAt = Math.min(accusedAt, now);
  }

  /** It is spent once the peer is heard, or the link has failed: a dial needs its full time. */
  void dropAccusation() {
    accusedAt = NEVER;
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

  /** An answer is slow if a ping for it would have waited for more than a tick. */
  void heardAfter(int silentTicks, long now) {
    dropAccusation();
    if (silentTicks > patience.ticksToPing() + 1) {
      calmAt = now + patience.ticksIn(CALM);
    }
  }
}
