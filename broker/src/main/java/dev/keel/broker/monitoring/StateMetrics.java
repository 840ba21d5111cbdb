package dev.keel.broker.monitoring;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.VnodeStatus;
import io.prometheus.metrics.core.metrics.Gauge;
import java.util.List;

/** The gauges of a broker's state, which are set when it is scraped. */
public final class StateMetrics {
  private final Gauge brokers;
  private final Gauge conditions;
  private final Gauge awaited;
  private final Gauge vnodes;
  private final Gauge ledVnodes;
  private final Gauge topics;
  private final Gauge groups;
  private final Gauge underReplicated;
  private final Gauge offlineTopics;
  private final Gauge orphanedTails;
  final GroupMetrics lag;

  StateMetrics(MetricFactory metrics) {
    brokers =
        metrics.gauge(
            "cluster_brokers",
            "Brokers on the roster, as this one sees them: up, down or lost.",
            "state");
    conditions =
        metrics.gauge(
            "broker_condition",
            "1 while this broker is in a minority, degraded, full, stopping, or waiting for another.",
            "condition");
    awaited =
        metrics.gauge(
            "awaited_broker",
            "1 for each absent broker that a replica set here waits for, since another may have lost writes.",
            "broker");
    vnodes =
        metrics.gauge(
            "cluster_vnodes", "Vnodes on the ring. 0 until this broker has found its cluster.");
    ledVnodes = metrics.gauge("led_vnodes", "Vnodes that this broker leads.");
    topics = metrics.gauge("topics", "Topics of the vnodes led here.");
    groups = metrics.gauge("groups", "Groups that this broker coordinates.");
    underReplicated =
        metrics.gauge(
            "under_replicated_segments",
            "Segments of the vnodes led here that lack three copies on brokers that are up.");
    offlineTopics =
        metrics.gauge(
            "offline_topics",
            "Topics of the vnodes led here with a range that has lost most of its replicas.");
    orphanedTails =
        metrics.gauge(
            "orphaned_tails", "Tails, left out by a revival, that may hold acknowledged records.");
    lag = new GroupMetrics(metrics);
  }

  public void setView(DiskId self, ClusterView view) {
    ClusterMap map = view.map();
    List<DiskId> kept =
        map.roster().stream().map(Broker::disk).filter(disk -> !map.lost().contains(disk)).toList();
    int up = (int) kept.stream().filter(view::isUp).count();
    brokers.labelValues("up").set(up);
    brokers.labelValues("down").set(kept.size() - up);
    brokers.labelValues("lost").set(map.roster().size() - kept.size());
    vnodes.set(map.ring().vnodes().size());

    BrokerCondition condition = conditionOf(self, view);
    conditions.labelValues("minority").set(view.inMinority() ? 1 : 0);
    conditions.labelValues("degraded").set(condition.degraded() ? 1 : 0);
    conditions.labelValues("full").set(condition.full() ? 1 : 0);
    conditions.labelValues("stopping").set(condition.stopping() ? 1 : 0);
  }

  /** A broker may wait before it serves by any view. */
  public void setAwaited(DiskId self, ClusterView view) {
    List<DiskId> disks = conditionOf(self, view).awaited();
    awaited.clear();
    conditions.labelValues("waiting").set(disks.isEmpty() ? 0 : 1);
    view.namesOf(disks).forEach(name -> awaited.labelValues(name.value()).set(1));
  }

  private static BrokerCondition conditionOf(DiskId self, ClusterView view) {
    BrokerLiveness seen = view.liveness().get(self);
    return seen == null ? BrokerCondition.HEALTHY : seen.condition();
  }

  public void setLedVnodes(List<VnodeStatus> led) {
    ledVnodes.set(led.size());
    topics.set(led.stream().mapToInt(VnodeStatus::topics).sum());
    groups.set(led.stream().mapToInt(VnodeStatus::groups).sum());
    underReplicated.set(led.stream().mapToInt(VnodeStatus::underReplicated).sum());
    offlineTopics.set(led.stream().mapToInt(vnode -> vnode.offlineTopics().size()).sum());
    orphanedTails.set(led.stream().mapToInt(vnode -> vnode.orphanedTails().size()).sum());
  }
}
