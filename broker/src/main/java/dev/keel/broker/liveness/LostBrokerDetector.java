package dev.keel.broker.liveness;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides which brokers are lost. Time passes here only in the rounds for which this leader was
 * awake and in touch with the cluster, so neither its own pause nor a restart of all condemns
 * anyone.
 */
public final class LostBrokerDetector {
  private final long roundsToLose;
  private Map<DiskId, Long> roundsDown = Map.of();

  public LostBrokerDetector(long roundsToLose) {
    this.roundsToLose = roundsToLose;
  }

  public void endRound(ClusterView view) {
    Map<DiskId, Long> next = new HashMap<>();
    if (!view.inMinority()) {
      down(view).forEach(disk -> next.put(disk, roundsDown.getOrDefault(disk, 0L) + 1));
    }
    roundsDown = next;
  }

  /** Those that have been down for too long, and those that were lost before and are still down. */
  public List<DiskId> lost(ClusterView view) {
    return down(view)
        .filter(disk -> view.map().isLost(disk) || roundsDown.getOrDefault(disk, 0L) > roundsToLose)
        .toList();
  }

  private static Stream<DiskId> down(ClusterView view) {
    return view.map().roster().stream().map(Broker::disk).filter(disk -> !view.isUp(disk));
  }
}
