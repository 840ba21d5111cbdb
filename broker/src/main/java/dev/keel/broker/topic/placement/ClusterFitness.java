package dev.keel.broker.topic.placement;

import dev.keel.broker.topic.TopicContext;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.Placement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The standing of every broker at one moment, so that a sweep of many segments asks only once. */
public final class ClusterFitness {
  private final ClusterView view;
  private final Map<DiskId, BrokerFitness> byGossip = new HashMap<>();
  private final Map<DiskId, BrokerFitness> byGossipAndConnection = new LinkedHashMap<>();

  public ClusterFitness(TopicContext context) {
    view = context.view().get();
    for (Broker broker : view.map().roster()) {
      DiskId disk = broker.disk();
      BrokerFitness fitness = BrokerFitness.of(disk, view);
      byGossip.put(disk, fitness);
      byGossipAndConnection.put(
          disk,
          fitness.isReachable() && context.replicas().isDown(disk) ? BrokerFitness.DOWN : fitness);
    }
  }

  /** In the order of the roster. */
  public List<DiskId> disks() {
    return List.copyOf(byGossipAndConnection.keySet());
  }

  /** For work that a broker has already. A hiccup of this broker's own link takes none away. */
  public BrokerFitness of(DiskId disk) {
    return byGossip.getOrDefault(disk, BrokerFitness.LOST);
  }

  /** For new work, which is not sent to a broker that this one cannot reach just now. */
  public BrokerFitness forNewWork(DiskId disk) {
    return byGossipAndConnection.getOrDefault(disk, BrokerFitness.LOST);
  }

  /** The standing of the best broker for new work, at rank 0, or of the next best, and so on. */
  public BrokerFitness atRank(int rank) {
    return byGossipAndConnection.values().stream()
        .sorted()
        .skip(rank)
        .findFirst()
        .orElse(BrokerFitness.LOST);
  }

  /** The brokers than which none is better for new work. */
  public List<DiskId> best() {
    BrokerFitness top = atRank(0);
    return byGossipAndConnection.keySet().stream().filter(disk -> forNewWork(disk) == top).toList();
  }

  /** A writer that has started again since is as good as down. */
  public BrokerFitness ofWriter(Placement placement) {
    return bootOf(placement.writer()).value() > placement.boot().value()
        ? BrokerFitness.DOWN
        : of(placement.writer());
  }

  /** Whether every question here has the same answer as it had then. */
  public boolean isSameAs(ClusterFitness earlier) {
    return byGossip.equals(earlier.byGossip)
        && byGossipAndConnection.equals(earlier.byGossipAndConnection)
        && byGossipAndConnection.keySet().stream()
            .allMatch(disk -> bootOf(disk).equals(earlier.bootOf(disk)));
  }

  Boot bootOf(DiskId disk) {
    BrokerLiveness seen = view.liveness().get(disk);
    return seen == null ? new Boot(0) : seen.boot();
  }
}
