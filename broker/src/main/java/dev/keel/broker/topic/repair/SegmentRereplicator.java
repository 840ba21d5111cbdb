package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.BrokerFitness;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.placement.SegmentPlacer;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Deferred;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * Adds a replica to each sealed segment that has a lost disk, or a full disk with an incomplete
 * copy. It only records a replica task; the {@link ReplicaTaskRunner} runs the task.
 *
 * <p>A broker is given a few segments at a time. So the fastest brokers take the most, and if the
 * lost disk returns after all, little has been copied in vain.
 */
public final class SegmentRereplicator {
  private static final int MAX_TASKS_PER_REPLICA = 32;
  private static final int MAX_SEGMENTS_PER_PASS = 2_000;

  private record Target(DiskId disk, BrokerFitness fitness, int backlog, int tiebreak) {}

  private final TopicContext context;
  private final ReplicaTaskRunner taskRunner;
  private final Deferred proceeding;

  /** Segments that may need a replica, those with the fewest copies first. */
  private final SequencedSet<SegmentId> candidates = new LinkedHashSet<>();

  /** For each disk that was not lost at the last scan, whether it had free space. */
  private Map<DiskId, Boolean> freeSpaceAtLastScan = Map.of();

  private boolean proposing;

  public SegmentRereplicator(TopicContext context, ReplicaTaskRunner taskRunner) {
    this.context = context;
    this.taskRunner = taskRunner;
    this.proceeding = new Deferred(context.loop(), this::proceed);
  }

  public void runRound(ClusterFitness clusterFitness) {
    scanIfChanged(clusterFitness);
    wake();
  }

  /**
   * Rebuilds the candidates from all segments, but only if a disk's loss or free space has changed.
   */
  private void scanIfChanged(ClusterFitness clusterFitness) {
    Map<DiskId, Boolean> hasFreeSpace = new HashMap<>();
    clusterFitness.disks().stream()
        .filter(disk -> clusterFitness.of(disk) != BrokerFitness.LOST)
        .forEach(disk -> hasFreeSpace.put(disk, mayAcceptAppends(clusterFitness.of(disk))));
    if (!hasFreeSpace.equals(freeSpaceAtLastScan)) {
      freeSpaceAtLastScan = hasFreeSpace;
      candidates.clear();
      context.topics().all().stream()
          .flatMap(topic -> topic.sealedSegments().all().stream())
          .filter(
              segment -> expectedCopies(segment, clusterFitness) < SegmentPlacer.REPLICATION_FACTOR)
          .sorted(Comparator.comparingLong(segment -> expectedCopies(segment, clusterFitness)))
          .forEach(segment -> candidates.add(segment.id()));
    }
  }

  public void noteSealed(SegmentId segment) {
    candidates.add(segment);
  }

  public void wake() {
    if (!candidates.isEmpty()) {
      proceeding.request();
    }
  }

  private void proceed() {
    if (proposing || context.view().get().inMinority()) {
      return;
    }
    ClusterFitness clusterFitness = new ClusterFitness(context);
    // Otherwise a change that reverts before the next round could drop a candidate for good.
    scanIfChanged(clusterFitness);
    List<TopicCommand.AddReplicas.Addition> additions = choose(clusterFitness);
    if (!additions.isEmpty()) {
      proposing = true;
      context
          .leadership()
          .propose(
              new TopicCommand.AddReplicas(additions),
              result -> {
                proposing = false;
                taskRunner.wake();
              });
    }
  }

  /** A segment stays a candidate until it has enough copies, so a failed proposal loses none. */
  private List<TopicCommand.AddReplicas.Addition> choose(ClusterFitness clusterFitness) {
    NavigableSet<Target> targets = targets(clusterFitness);
    List<TopicCommand.AddReplicas.Addition> additions = new ArrayList<>();
    for (SegmentId id : candidates.stream().limit(MAX_SEGMENTS_PER_PASS).toList()) {
      SealedSegment segment = context.topics().sealed(id);
      if (segment == null
          || expectedCopies(segment, clusterFitness) >= SegmentPlacer.REPLICATION_FACTOR) {
        candidates.remove(id);
        continue;
      }
      Target best =
          targets.stream()
              .filter(target -> !segment.replicas().contains(target.disk()))
              .findFirst()
              .orElse(null);
      if (best == null) {
        candidates.addLast(id); // It must not block the candidates behind it.
      } else if (best.backlog() < MAX_TASKS_PER_REPLICA) {
        additions.add(new TopicCommand.AddReplicas.Addition(id, best.disk()));
        targets.remove(best);
        targets.add(new Target(best.disk(), best.fitness(), best.backlog() + 1, best.tiebreak()));
      }
    }
    return additions;
  }

  /** Sorted, the best first, so that choosing a target does not scan every broker. */
  private NavigableSet<Target> targets(ClusterFitness clusterFitness) {
    List<DiskId> disks = new ArrayList<>(clusterFitness.disks());
    disks.removeIf(disk -> !clusterFitness.forNewWork(disk).acceptsAppends());
    Collections.shuffle(disks, context.loop().random());
    NavigableSet<Target> targets =
        new TreeSet<>(
            Comparator.comparing(Target::fitness)
                .thenComparingInt(Target::backlog)
                .thenComparingInt(Target::tiebreak));
    for (DiskId disk : disks) {
      int backlog = context.topics().replicaTasks().tasksOf(disk).size();
      targets.add(new Target(disk, clusterFitness.forNewWork(disk), backlog, targets.size()));
    }
    return targets;
  }

  /**
   * How many complete copies the segment has, or will have once the brokers that are down return.
   */
  private long expectedCopies(SealedSegment segment, ClusterFitness clusterFitness) {
    return segment.replicas().stream()
        .filter(
            disk ->
                context.topics().replicaTasks().hasPendingTask(disk, segment.id())
                    ? mayAcceptAppends(clusterFitness.of(disk))
                    : clusterFitness.of(disk) != BrokerFitness.LOST)
        .count();
  }

  private static boolean mayAcceptAppends(BrokerFitness fitness) {
    return fitness != BrokerFitness.LOST && fitness != BrokerFitness.FULL;
  }
}
