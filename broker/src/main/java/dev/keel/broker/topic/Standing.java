package dev.keel.broker.topic;

import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.Condition;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Presence;

/** How good a place a broker is for a segment's copy, from the best to the worst. */
enum Standing {
  FIT,
  LIMPING,
  STOPPING,
  FULL,
  DOWN,
  LOST;

  /** As the map and gossip have it. */
  static Standing of(DiskId disk, ClusterView view) {
    Presence seen = view.presence().get(disk);
    if (!view.map().isServing(disk)) {
      return LOST;
    }
    if (seen == null || !seen.up()) {
      return DOWN;
    }
    Condition condition = seen.condition();
    if (condition.full()) {
      return FULL;
    }
    if (condition.stopping()) {
      return STOPPING;
    }
    return condition.limping() ? LIMPING : FIT;
  }

  boolean isWorseThan(Standing other) {
    return compareTo(other) > 0;
  }

  /** Whether it answers for the copies that it has. */
  boolean answers() {
    return DOWN.isWorseThan(this);
  }

  /** Whether it takes more records. */
  boolean takesRecords() {
    return FULL.isWorseThan(this);
  }
}
