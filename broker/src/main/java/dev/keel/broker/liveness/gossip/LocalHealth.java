package dev.keel.broker.liveness.gossip;

import java.time.Duration;

/**
 * Lifeguard's local health (Dadgar, Phillips and Currey, 2018). A broker that gets no answers, or
 * is itself suspected, may be the slow one, so it waits longer before it blames anyone else.
 */
final class LocalHealth {
  private static final int HIGHEST = 4;

  private int level;

  void raise() {
    level = Math.min(HIGHEST, level + 1);
  }

  void lower() {
    level = Math.max(0, level - 1);
  }

  Duration stretch(Duration patience) {
    return patience.multipliedBy(level + 1L);
  }
}
