package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.placement.BrokerFitness;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.placement.SegmentPlacer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.ReplicaTaskQueues;
import dev.keel.broker.topic.state.ReplicatedSegment;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.protocol.cluster.DiskId;
import java.util.ArrayList;
import java.util.List;

/**
 * How well a vnode's segments are replicated just now.
 *
 * @param underReplicated how many lack three copies on serving brokers that are up
 * @param missed the lost disks that those segments name
 */
public record ReplicationStatus(int underReplicated, List<DiskId> missed) {
  public static ReplicationStatus take(TopicStateMachine topics, ClusterFitness clusterFitness) {
    List<ReplicatedSegment> wanting = new ArrayList<>();
    for (Topic topic : topics.all()) {
      topic.ranges().stream()
          .filter(range -> !isSound(range, clusterFitness))
          .forEach(wanting::add);
      topic.sealedSegments().all().stream()
          .filter(segment -> !isSound(segment, topics.replicaTasks(), clusterFitness))
          .forEach(wanting::add);
    }
    return new ReplicationStatus(
        wanting.size(),
        wanting.stream()
            .flatMap(segment -> segment.replicas().stream())
            .filter(disk -> clusterFitness.of(disk) == BrokerFitness.LOST)
            .distinct()
            .toList());
  }

  /** Only a live writer catches its followers up. */
  private static boolean isSound(ActiveRange range, ClusterFitness clusterFitness) {
    return clusterFitness.ofWriter(range.segment().placement()).answers()
        && range.placement().replicas().stream()
            .allMatch(disk -> clusterFitness.of(disk).takesRecords());
  }

  private static boolean isSound(
      SealedSegment segment, ReplicaTaskQueues replicaTasks, ClusterFitness clusterFitness) {
    return segment.replicas().stream()
            .filter(
                disk ->
                    clusterFitness.of(disk).answers()
                        && !replicaTasks.isUnsettled(disk, segment.id()))
            .count()
        >= SegmentPlacer.COPIES;
  }
}
