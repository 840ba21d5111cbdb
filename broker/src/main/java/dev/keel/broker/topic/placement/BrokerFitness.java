package dev.keel.broker.topic.placement;

import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;

/** How suitable a broker is to hold a segment's copy, from the best to the worst. */
public enum BrokerFitness {
  FIT,
  DEGRADED,
  DRAINING,
  STOPPING,
  FULL,
  DOWN,
  LOST;

  /** According to the cluster map and gossip. */
  static BrokerFitness of(DiskId disk, ClusterView view) {
    BrokerLiveness seen = view.liveness().get(disk);
    if (!view.map().isServing(disk)) {
      return LOST;
    }
    if (seen == null || !seen.up()) {
      return DOWN;
    }
    BrokerCondition condition = seen.condition();
    if (condition.full()) {
      return FULL;
    }
    if (condition.stopping()) {
      return STOPPING;
    }
    if (view.map().isDraining(disk)) {
      return DRAINING;
    }
    return condition.degraded() ? DEGRADED : FIT;
  }

  /** How many kinds of fitness are better. */
  @SuppressWarnings("EnumOrdinal")
  int rank() {
    return ordinal();
  }

  public boolean isWorseThan(BrokerFitness other) {
    return compareTo(other) > 0;
  }

  /** Whether the broker can serve the copies that it has. */
  public boolean isReachable() {
    return DOWN.isWorseThan(this);
  }

  /** Whether the broker can store more records. */
  public boolean acceptsAppends() {
    return FULL.isWorseThan(this);
  }
}
