package dev.keel.broker.topic.repair;

import static java.util.stream.Collectors.toSet;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.BrokerFitness;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.state.ReplicaTaskQueues.Kind;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.SegmentId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Removes the fourth copy of a sealed segment, which a replaced follower leaves, or a lost broker
 * that returns. It keeps the first three replicas that are fit and spread over the zones, and makes
 * one step of its scan in each round.
 */
public final class SurplusCopyRemover {
  private record Surplus(DiskId disk, List<DiskId> kept) {}

  private final TopicContext context;
  private final ReplicaCensus census;
  private final Deque<SealedSegment> found = new ArrayDeque<>();
  private @Nullable SealedSegmentScan scan;

  public SurplusCopyRemover(TopicContext context, ReplicaCensus census) {
    this.context = context;
    this.census = census;
  }

  /** The census must be current. */
  public void runRound(ClusterFitness clusterFitness) {
    if (found.isEmpty()) {
      scanOn(clusterFitness);
    }
    Map<Surplus, List<SegmentId>> commands = new LinkedHashMap<>();
    for (int i = 0; i < TopicCommand.MAX_SEGMENTS && !found.isEmpty(); i++) {
      SealedSegment segment = found.remove();
      surplusOf(segment.replicas(), clusterFitness)
          .filter(surplus -> context.topics().isSurplus(segment, surplus.disk(), surplus.kept()))
          .filter(
              surplus ->
                  context.topics().replicaTasks().tasksOf(surplus.disk(), Kind.AUDIT).size()
                      < TopicCommand.MAX_SEGMENTS)
          .ifPresent(
              surplus ->
                  commands.computeIfAbsent(surplus, absent -> new ArrayList<>()).add(segment.id()));
    }
    commands.forEach(
        (surplus, segments) ->
            context
                .leadership()
                .propose(
                    new TopicCommand.DiscardSurplus(surplus.disk(), surplus.kept(), segments),
                    Callback.ignore()));
  }

  private void scanOn(ClusterFitness clusterFitness) {
    if (scan == null || scan.isFinished()) {
      Set<List<DiskId>> withSurplus =
          census.segmentsByReplicas().keySet().stream()
              .filter(replicas -> surplusOf(replicas, clusterFitness).isPresent())
              .collect(toSet());
      scan = withSurplus.isEmpty() ? null : census.scan(withSurplus);
    }
    if (scan != null) {
      found.addAll(scan.next());
    }
  }

  /**
   * A disk that is down or lost stays among the replicas, as it may yet come back with the last
   * copy.
   */
  private Optional<Surplus> surplusOf(List<DiskId> replicas, ClusterFitness clusterFitness) {
    if (replicas.size() <= ZoneRule.REPLICAS) {
      return Optional.empty();
    }
    List<DiskId> kept =
        clusterFitness
            .map()
            .zoneRule()
            .select(
                replicas.stream()
                    .filter(
                        disk ->
                            clusterFitness.forNewWork(disk) == BrokerFitness.FIT
                                && context.view().get().isFit(disk)),
                ZoneRule.REPLICAS);
    return replicas.stream()
        .filter(
            disk ->
                kept.size() == ZoneRule.REPLICAS && !kept.contains(disk) && context.isUsable(disk))
        .findFirst()
        .map(disk -> new Surplus(disk, kept));
  }
}
