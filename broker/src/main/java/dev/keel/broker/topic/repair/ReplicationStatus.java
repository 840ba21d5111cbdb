package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.placement.BrokerFitness;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.ReplicaTaskQueues;
import dev.keel.broker.topic.state.ReplicatedSegment;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ZoneRule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A count of a vnode's under-replicated segments.
 *
 * @param underReplicated how many segments lack three copies on serving brokers that are up, spread
 *     over the zones
 * @param lostDisks the lost disks among those segments' replicas
 */
public record ReplicationStatus(int underReplicated, List<DiskId> lostDisks) {
  public static ReplicationStatus measure(TopicStateMachine topics, ClusterFitness clusterFitness) {
    List<ReplicatedSegment> underReplicated = new ArrayList<>();
    for (Topic topic : topics.all()) {
      topic.ranges().stream()
          .filter(range -> !isFullyReplicated(range, clusterFitness))
          .forEach(underReplicated::add);
      topic.sealedSegments().all().stream()
          .filter(segment -> !isFullyReplicated(segment, topics.replicaTasks(), clusterFitness))
          .forEach(underReplicated::add);
    }
    return new ReplicationStatus(
        underReplicated.size(),
        underReplicated.stream()
            .flatMap(segment -> segment.replicas().stream())
            .filter(disk -> clusterFitness.of(disk) == BrokerFitness.LOST)
            .distinct()
            .toList());
  }

  /** Only a live writer catches its followers up. */
  private static boolean isFullyReplicated(ActiveRange range, ClusterFitness clusterFitness) {
    return clusterFitness.ofWriter(range.segment().placement()).isReachable()
        && areEnough(
            range.placement().replicas().stream()
                .filter(disk -> clusterFitness.of(disk).acceptsAppends()),
            clusterFitness);
  }

  private static boolean isFullyReplicated(
      SealedSegment segment, ReplicaTaskQueues replicaTasks, ClusterFitness clusterFitness) {
    return areEnough(
        segment.replicas().stream()
            .filter(
                disk ->
                    clusterFitness.of(disk).isReachable()
                        && !replicaTasks.hasPendingTask(disk, segment.id())),
        clusterFitness);
  }

  private static boolean areEnough(Stream<DiskId> copies, ClusterFitness clusterFitness) {
    return clusterFitness.map().zoneRule().countSpread(copies) == ZoneRule.REPLICAS;
  }
}
