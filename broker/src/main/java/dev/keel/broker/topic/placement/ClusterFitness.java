package dev.keel.broker.topic.placement;

import dev.keel.broker.topic.TopicContext;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.Placement;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A snapshot of every broker's {@link BrokerFitness}, so that a scan of many segments computes each
 * only once.
 */
public final class ClusterFitness {
  private final ClusterView view;
  private final Map<DiskId, BrokerFitness> byGossip = new HashMap<>();
  private final Map<DiskId, BrokerFitness> byGossipAndConnection = new LinkedHashMap<>();

  /** As it will be once the draining brokers have gone: they count as lost. */
  public static ClusterFitness afterDrains(TopicContext context) {
    ClusterFitness fitness = new ClusterFitness(context);
    for (DiskId disk : fitness.map().departures().keySet()) {
      fitness.byGossip.put(disk, BrokerFitness.LOST);
      fitness.byGossipAndConnection.put(disk, BrokerFitness.LOST);
    }
    return fitness;
  }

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

  /** Fitness by gossip alone, so that a brief failure of this broker's connection moves no work. */
  public BrokerFitness of(DiskId disk) {
    return byGossip.getOrDefault(disk, BrokerFitness.LOST);
  }

  /** For new work, which is not sent to a broker that this one cannot reach just now. */
  public BrokerFitness forNewWork(DiskId disk) {
    return byGossipAndConnection.getOrDefault(disk, BrokerFitness.LOST);
  }

  /** The fitness of the best broker for new work. */
  public BrokerFitness top() {
    return Collections.min(byGossipAndConnection.values());
  }

  /** The brokers tied for the best fitness for new work. */
  public List<DiskId> best() {
    BrokerFitness top = top();
    return byGossipAndConnection.keySet().stream().filter(disk -> forNewWork(disk) == top).toList();
  }

  /** The best brokers without those that gossip suspects, unless it suspects them all. */
  public List<DiskId> eligibleWriters() {
    List<DiskId> best = best();

    List<DiskId> trusted = best.stream().filter(disk -> !view.isSuspected(disk)).toList();
    return trusted.isEmpty() ? best : trusted;
  }

  public ClusterMap map() {
    return view.map();
  }

  /**
   * A writer that has restarted since the placement counts as down. So does one that was placed
   * before it had settled its new tenure, since it will not open the segment.
   */
  public BrokerFitness ofWriter(Placement placement) {
    return bootOf(placement.writer()).value() > placement.boot().value()
            || view.tenureOf(placement.writer()).isAfter(placement.tenureOf(placement.writer()))
        ? BrokerFitness.DOWN
        : of(placement.writer());
  }

  /** Whether no broker's fitness, boot or tenure has changed since the {@code earlier} snapshot. */
  public boolean isSameAs(ClusterFitness earlier) {
    return map().roster().equals(earlier.map().roster())
        && map().departures().equals(earlier.map().departures())
        && byGossip.equals(earlier.byGossip)
        && byGossipAndConnection.equals(earlier.byGossipAndConnection)
        && byGossipAndConnection.keySet().stream()
            .allMatch(
                disk ->
                    bootOf(disk).equals(earlier.bootOf(disk))
                        && view.tenureOf(disk).equals(earlier.view.tenureOf(disk)));
  }

  Boot bootOf(DiskId disk) {
    BrokerLiveness seen = view.liveness().get(disk);
    return seen == null ? new Boot(0) : seen.boot();
  }
}
