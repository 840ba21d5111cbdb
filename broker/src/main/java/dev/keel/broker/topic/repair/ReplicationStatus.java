package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.BrokerFitness;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.ReplicaTaskQueues;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.segment.SegmentId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A count of a vnode's under-replicated segments.
 *
 * @param underReplicated how many segments lack three admitted copies on serving brokers that are
 *     up, spread over the zones
 * @param lostDisks the lost disks among those segments' replicas, and how many each has
 */
public record ReplicationStatus(int underReplicated, Map<DiskId, Integer> lostDisks) {
  /** The census must be current. */
  public static ReplicationStatus measure(
      TopicContext context, ReplicaCensus census, ClusterFitness clusterFitness) {
    TopicStateMachine topics = context.topics();
    Predicate<Stream<DiskId>> areEnoughSealed =
        copies ->
            areEnough(
                copies.filter(
                    disk ->
                        clusterFitness.of(disk).isReachable()
                            && context.countsSealedCopiesOf(disk)),
                context,
                clusterFitness);
    Map<List<DiskId>, Integer> lacking = new LinkedHashMap<>();
    topics
        .ranges()
        .filter(range -> !isFullyReplicated(context, range, clusterFitness))
        .forEach(range -> lacking.merge(range.replicas(), 1, Integer::sum));
    census
        .segmentsByReplicas()
        .forEach(
            (replicas, segments) -> {
              if (!areEnoughSealed.test(replicas.stream())) {
                lacking.merge(replicas, segments, Integer::sum);
              }
            });
    // The census takes every copy for complete.
    ReplicaTaskQueues tasks = topics.replicaTasks();
    Set<SegmentId> seen = new HashSet<>();
    tasks.replicasWithTasks().stream()
        .filter(disk -> clusterFitness.of(disk).isReachable())
        .flatMap(tasks::incompleteCopiesOf)
        .filter(copy -> seen.add(copy.id()) && areEnoughSealed.test(copy.replicas().stream()))
        .filter(
            copy ->
                !areEnoughSealed.test(
                    copy.replicas().stream()
                        .filter(disk -> !tasks.hasPendingTask(disk, copy.id()))))
        .forEach(copy -> lacking.merge(copy.replicas(), 1, Integer::sum));
    Map<DiskId, Integer> lostDisks = new LinkedHashMap<>();
    lacking.forEach(
        (replicas, segments) ->
            replicas.stream()
                .filter(disk -> clusterFitness.of(disk) == BrokerFitness.LOST)
                .forEach(disk -> lostDisks.merge(disk, segments, Integer::sum)));
    return new ReplicationStatus(
        lacking.values().stream().mapToInt(Integer::intValue).sum(), lostDisks);
  }

  /** Only a live writer catches its followers up. */
  private static boolean isFullyReplicated(
      TopicContext context, ActiveRange range, ClusterFitness clusterFitness) {
    return clusterFitness.ofWriter(range.segment().placement()).isReachable()
        && areEnough(
            range.placement().replicas().stream()
                .filter(disk -> clusterFitness.of(disk).acceptsAppends())
                .filter(disk -> range.placement().tenureOf(disk).equals(context.tenureOf(disk))),
            context,
            clusterFitness);
  }

  private static boolean areEnough(
      Stream<DiskId> copies, TopicContext context, ClusterFitness clusterFitness) {
    Stream<DiskId> settled = copies.filter(disk -> !context.view().get().isUnsettled(disk));
    return clusterFitness.map().zoneRule().countSpread(settled) == ZoneRule.REPLICAS;
  }
}
