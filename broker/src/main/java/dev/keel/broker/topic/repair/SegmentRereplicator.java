package dev.keel.broker.topic.repair;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.BrokerFitness;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Zone;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Deferred;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Adds a replica to each sealed segment that has a lost disk, or a full disk with an incomplete
 * copy. It only records a replica task; the {@link ReplicaTaskRunner} runs the task.
 *
 * <p>The new replica keeps the {@link ZoneRule}, so nothing is copied while a whole zone of three
 * is lost.
 *
 * <p>A broker is given a few segments at a time. So the fastest brokers take the most, and if the
 * lost disk returns after all, little has been copied in vain.
 */
public final class SegmentRereplicator {
  private static final int MAX_TASKS_PER_REPLICA = 32;
  private static final int MAX_SEGMENTS_PER_PASS = 2_000;

  private record Target(DiskId disk, BrokerFitness fitness, int backlog, int tiebreak) {}

  private static final Comparator<Target> BEST_FIRST =
      Comparator.comparing(Target::fitness)
          .thenComparingInt(Target::backlog)
          .thenComparingInt(Target::tiebreak);

  private final TopicContext context;
  private final ReplicaTaskRunner taskRunner;
  private final RepairProgress progress;
  private final Deferred proceeding;

  /** Segments that may need a replica, those with the fewest copies first. */
  private final SequencedSet<SegmentId> candidates = new LinkedHashSet<>();

  /** For each disk that was not lost at the last scan, whether it had free space. */
  private Map<DiskId, Boolean> freeSpaceAtLastScan = Map.of();

  private List<Broker> rosterAtLastScan = List.of();

  private boolean proposing;

  public SegmentRereplicator(TopicContext context, ReplicaTaskRunner taskRunner) {
    this.context = context;
    this.taskRunner = taskRunner;
    this.progress = new RepairProgress(context);
    this.proceeding = new Deferred(context.loop(), this::proceed);
  }

  public void runRound(ClusterFitness clusterFitness) {
    progress.review(!candidates.isEmpty());
    scanIfChanged(clusterFitness);
    wake();
  }

  /**
   * Rebuilds the candidates from all segments, but only if the roster, or a disk's loss or free
   * space, has changed.
   */
  private void scanIfChanged(ClusterFitness clusterFitness) {
    Map<DiskId, Boolean> hasFreeSpace = new HashMap<>();
    clusterFitness.disks().stream()
        .filter(disk -> clusterFitness.of(disk) != BrokerFitness.LOST)
        .forEach(disk -> hasFreeSpace.put(disk, mayAcceptAppends(clusterFitness.of(disk))));
    List<Broker> roster = clusterFitness.map().roster();
    if (!hasFreeSpace.equals(freeSpaceAtLastScan) || !roster.equals(rosterAtLastScan)) {
      rosterAtLastScan = roster;
      freeSpaceAtLastScan = hasFreeSpace;
      candidates.clear();
      context.topics().all().stream()
          .flatMap(topic -> topic.sealedSegments().all().stream())
          .filter(segment -> expectedCopies(segment, clusterFitness) < ZoneRule.REPLICAS)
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
                if (result instanceof Result.Ok) {
                  progress.ordered(additions);
                }
                taskRunner.wake();
              });
    }
  }

  /** A segment stays a candidate until it has enough copies, so a failed proposal loses none. */
  private List<TopicCommand.AddReplicas.Addition> choose(ClusterFitness clusterFitness) {
    ZoneRule zoneRule = clusterFitness.map().zoneRule();
    Map<Optional<Zone>, NavigableSet<Target>> targets = targetsByZone(clusterFitness);
    List<TopicCommand.AddReplicas.Addition> additions = new ArrayList<>();
    for (SegmentId id : candidates.stream().limit(MAX_SEGMENTS_PER_PASS).toList()) {
      SealedSegment segment = context.topics().sealed(id);
      if (segment == null || expectedCopies(segment, clusterFitness) >= ZoneRule.REPLICAS) {
        candidates.remove(id);
        continue;
      }
      List<DiskId> holders = expectedHolders(segment, clusterFitness).toList();
      Target best =
          targets.values().stream()
              .flatMap(
                  zone ->
                      zone.stream()
                          .filter(target -> !segment.replicas().contains(target.disk()))
                          .limit(1))
              .filter(target -> zoneRule.admits(holders, target.disk()))
              .min(BEST_FIRST)
              .orElse(null);

      if (best == null) {
        candidates.addLast(id); // It must not block the candidates behind it.
      } else if (best.backlog() < MAX_TASKS_PER_REPLICA) {
        additions.add(new TopicCommand.AddReplicas.Addition(id, best.disk()));
        NavigableSet<Target> zone = requireNonNull(targets.get(zoneRule.zoneOf(best.disk())));
        zone.remove(best);
        zone.add(new Target(best.disk(), best.fitness(), best.backlog() + 1, best.tiebreak()));
      }
    }
    return additions;
  }

  /** Sorted, the best first, so that choosing a target does not scan every broker. */
  private Map<Optional<Zone>, NavigableSet<Target>> targetsByZone(ClusterFitness clusterFitness) {
    List<DiskId> disks = new ArrayList<>(clusterFitness.disks());
    disks.removeIf(disk -> !clusterFitness.forNewWork(disk).acceptsAppends());
    Collections.shuffle(disks, context.loop().random());
    Map<Optional<Zone>, NavigableSet<Target>> targets = new LinkedHashMap<>();
    for (int i = 0; i < disks.size(); i++) {
      DiskId disk = disks.get(i);
      int backlog = context.topics().replicaTasks().tasksOf(disk).size();
      targets
          .computeIfAbsent(
              clusterFitness.map().zoneRule().zoneOf(disk), zone -> new TreeSet<>(BEST_FIRST))
          .add(new Target(disk, clusterFitness.forNewWork(disk), backlog, i));
    }

    return targets;
  }

  private long expectedCopies(SealedSegment segment, ClusterFitness clusterFitness) {
    return clusterFitness.map().zoneRule().countSpread(expectedHolders(segment, clusterFitness));
  }

  /** The disks that have a complete copy, or will have once the brokers that are down return. */
  private Stream<DiskId> expectedHolders(SealedSegment segment, ClusterFitness clusterFitness) {
    return segment.replicas().stream()
        .filter(
            disk ->
                context.topics().replicaTasks().hasPendingTask(disk, segment.id())
                    ? mayAcceptAppends(clusterFitness.of(disk))
                    : clusterFitness.of(disk) != BrokerFitness.LOST);
  }

  private static boolean mayAcceptAppends(BrokerFitness fitness) {
    return fitness != BrokerFitness.LOST && fitness != BrokerFitness.FULL;
  }
}
