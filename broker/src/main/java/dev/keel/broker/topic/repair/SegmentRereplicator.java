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
 * Gives a sealed segment another replica, when one of its disks is lost or has no room for it. That
 * only puts a chore on record; the {@link ReplicaTaskRunner} sees it done.
 *
 * <p>A broker is given a few segments at a time. So the quick brokers take the most, and if the
 * lost disk turns up after all, little has been copied in vain.
 */
public final class SegmentRereplicator {
  private static final int BACKLOG_FOR_A_REPLICA = 32;
  private static final int LOOKS_AT_ONCE = 2_000;

  private record Taker(DiskId disk, BrokerFitness fitness, int backlog, int tiebreak) {}

  private final TopicContext context;
  private final ReplicaTaskRunner taskRunner;
  private final Deferred proceeding;

  /** Those that may need a replica, the most endangered first. */
  private final SequencedSet<SegmentId> doubtful = new LinkedHashSet<>();

  /**
   * What {@link #doubtful} was drawn up by: for each disk that is not lost, whether it has room.
   */
  private Map<DiskId, Boolean> reviewedBy = Map.of();

  private boolean proposing;

  public SegmentRereplicator(TopicContext context, ReplicaTaskRunner taskRunner) {
    this.context = context;
    this.taskRunner = taskRunner;
    this.proceeding = new Deferred(context.loop(), this::proceed);
  }

  public void runRound(ClusterFitness clusterFitness) {
    review(clusterFitness);
    wake();
  }

  /** Looks at every segment, but only if something has changed that their prospects rest on. */
  private void review(ClusterFitness clusterFitness) {
    Map<DiskId, Boolean> withRoom = new HashMap<>();
    clusterFitness.disks().stream()
        .filter(disk -> clusterFitness.of(disk) != BrokerFitness.LOST)
        .forEach(disk -> withRoom.put(disk, mayTakeRecords(clusterFitness.of(disk))));
    if (!withRoom.equals(reviewedBy)) {
      reviewedBy = withRoom;
      doubtful.clear();
      context.topics().all().stream()
          .flatMap(topic -> topic.sealedSegments().all().stream())
          .filter(segment -> prospects(segment, clusterFitness) < SegmentPlacer.COPIES)
          .sorted(Comparator.comparingLong(segment -> prospects(segment, clusterFitness)))
          .forEach(segment -> doubtful.add(segment.id()));
    }
  }

  public void noteSealed(SegmentId segment) {
    doubtful.add(segment);
  }

  public void wake() {
    if (!doubtful.isEmpty()) {
      proceeding.request();
    }
  }

  private void proceed() {
    if (proposing || context.view().get().inMinority()) {
      return;
    }
    ClusterFitness clusterFitness = new ClusterFitness(context);
    // Or a change that is over by the next round could clear a doubt for good.
    review(clusterFitness);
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

  /** A segment stays doubtful until it is seen to have enough, so a failed proposal loses none. */
  private List<TopicCommand.AddReplicas.Addition> choose(ClusterFitness clusterFitness) {
    NavigableSet<Taker> takers = takers(clusterFitness);
    List<TopicCommand.AddReplicas.Addition> additions = new ArrayList<>();
    for (SegmentId id : doubtful.stream().limit(LOOKS_AT_ONCE).toList()) {
      SealedSegment segment = context.topics().sealed(id);
      if (segment == null || prospects(segment, clusterFitness) >= SegmentPlacer.COPIES) {
        doubtful.remove(id);
        continue;
      }
      Taker best =
          takers.stream()
              .filter(taker -> !segment.replicas().contains(taker.disk()))
              .findFirst()
              .orElse(null);
      if (best == null) {
        doubtful.addLast(id); // It must not keep those behind it from being looked at.
      } else if (best.backlog() < BACKLOG_FOR_A_REPLICA) {
        additions.add(new TopicCommand.AddReplicas.Addition(id, best.disk()));
        takers.remove(best);
        takers.add(new Taker(best.disk(), best.fitness(), best.backlog() + 1, best.tiebreak()));
      }
    }
    return additions;
  }

  /** Sorted, the best first, so that no segment costs a look at every broker. */
  private NavigableSet<Taker> takers(ClusterFitness clusterFitness) {
    List<DiskId> disks = new ArrayList<>(clusterFitness.disks());
    disks.removeIf(disk -> !clusterFitness.forNewWork(disk).takesRecords());
    Collections.shuffle(disks, context.loop().random());
    NavigableSet<Taker> takers =
        new TreeSet<>(
            Comparator.comparing(Taker::fitness)
                .thenComparingInt(Taker::backlog)
                .thenComparingInt(Taker::tiebreak));
    for (DiskId disk : disks) {
      int backlog = context.topics().replicaTasks().owedBy(disk).size();
      takers.add(new Taker(disk, clusterFitness.forNewWork(disk), backlog, takers.size()));
    }
    return takers;
  }

  /** How many whole copies the segment has, or will have once those who are away are back. */
  private long prospects(SealedSegment segment, ClusterFitness clusterFitness) {
    return segment.replicas().stream()
        .filter(
            disk ->
                context.topics().replicaTasks().isUnsettled(disk, segment.id())
                    ? mayTakeRecords(clusterFitness.of(disk))
                    : clusterFitness.of(disk) != BrokerFitness.LOST)
        .count();
  }

  private static boolean mayTakeRecords(BrokerFitness fitness) {
    return fitness != BrokerFitness.LOST && fitness != BrokerFitness.FULL;
  }
}
