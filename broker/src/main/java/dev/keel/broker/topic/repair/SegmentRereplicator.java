package dev.keel.broker.topic.repair;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.BrokerFitness;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.state.ReplicaTaskQueues;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Zone;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.runtime.Deferred;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds a replica to each sealed segment that has a lost or draining disk, or a full disk with an
 * incomplete copy. It only records a replica task; the {@link ReplicaTaskRunner} runs the task.
 *
 * <p>The new replica keeps the {@link ZoneRule}, so nothing is copied while a whole zone of three
 * is lost.
 *
 * <p>A broker is given a few segments at a time. So the fastest brokers take the most, and if the
 * lost disk returns after all, little has been copied in vain. A segment without a <i>source</i>, a
 * complete copy on a broker that is up, gets no new replica and takes up nobody's share.
 */
public final class SegmentRereplicator {
  private static final int MAX_TASKS_PER_REPLICA = 32;

  private record Target(DiskId disk, BrokerFitness fitness, int backlog, int tiebreak) {}

  private static final Comparator<Target> BEST_FIRST =
      Comparator.comparing(Target::fitness)
          .thenComparingInt(Target::backlog)
          .thenComparingInt(Target::tiebreak);

  private final TopicContext context;
  private final ReplicaTaskRunner taskRunner;
  private final RepairProgress progress;
  private final ReplicaCensus census;
  private final Deferred proceeding;

  /** Segments that may need a replica. The scan adds more as these are dealt with. */
  private final SequencedSet<SegmentId> candidates = new LinkedHashSet<>();

  private @Nullable SealedSegmentScan scan;

  /** How many copies the segments have that the scan looks for. */
  private long scannedCopies;

  private boolean pausing;

  private boolean proposing;

  public SegmentRereplicator(
      TopicContext context, ReplicaTaskRunner taskRunner, ReplicaCensus census) {
    this.census = census;
    this.context = context;
    this.taskRunner = taskRunner;
    this.progress = new RepairProgress(context);
    this.proceeding = new Deferred(context.loop(), this::proceed);
  }

  /** The census must be current. */
  public void runRound(ClusterFitness clusterFitness) {
    // First, since a full disk's copies could crowd out the scan in every round.
    scanIfNeeded(clusterFitness);
    ReplicaTaskQueues tasks = context.topics().replicaTasks();
    tasks.replicasWithTasks().stream()
        .filter(disk -> clusterFitness.of(disk) == BrokerFitness.FULL)
        .flatMap(tasks::incompleteCopiesOf)
        .filter(
            copy ->
                countSpread(
                        expectedHolders(copy.id(), copy.replicas(), clusterFitness), clusterFitness)
                    < ZoneRule.REPLICAS)
        .forEach(copy -> candidates.add(copy.id()));
    progress.review(!candidates.isEmpty() || scan != null);
    wake();
  }

  /** Scans for the segments with the fewest copies, among those that some broker could take. */
  private void scanIfNeeded(ClusterFitness clusterFitness) {
    NavigableMap<Long, Set<List<DiskId>>> byCopies = new TreeMap<>();
    ZoneRule zoneRule = clusterFitness.map().zoneRule();
    List<DiskId> targets =
        clusterFitness.disks().stream()
            .filter(disk -> clusterFitness.forNewWork(disk).acceptsAppends())
            .toList();
    for (List<DiskId> replicas : census.segmentsByReplicas().keySet()) {
      List<DiskId> holders =
          replicas.stream().filter(disk -> clusterFitness.of(disk) != BrokerFitness.LOST).toList();
      long copies = countSpread(holders.stream(), clusterFitness);
      if (copies < ZoneRule.REPLICAS
          && targets.stream()
              .anyMatch(disk -> !replicas.contains(disk) && zoneRule.admits(holders, disk))) {
        byCopies.computeIfAbsent(copies, absent -> new HashSet<>()).add(replicas);
      }
    }
    dropThoseWithoutSources(byCopies);
    if (byCopies.isEmpty()) {
      scan = null;
    } else if ((scan == null && candidates.size() < TopicCommand.MAX_SEGMENTS)
        || byCopies.firstKey() < scannedCopies) {
      candidates.clear();
      scannedCopies = byCopies.firstKey();
      scan = census.scan(byCopies.firstEntry().getValue());
    }
  }

  /** Otherwise each scan would find the same segments, and none those with more copies. */
  private void dropThoseWithoutSources(NavigableMap<Long, Set<List<DiskId>>> byCopies) {
    if (byCopies.isEmpty()) {
      return;
    }
    ReplicaTaskQueues tasks = context.topics().replicaTasks();
    Map<List<DiskId>, Integer> withoutSource = new HashMap<>();
    tasks.replicasWithTasks().stream()
        .filter(this::isUp)
        .flatMap(tasks::incompleteCopiesOf)
        .filter(copy -> !hasSource(copy.id(), copy.replicas()))
        .map(DataRequest.CompleteCopy::id)
        .distinct()
        .flatMap(id -> Stream.ofNullable(context.topics().sealed(id)))
        .forEach(segment -> withoutSource.merge(segment.replicas(), 1, Integer::sum));
    Map<List<DiskId>, Integer> all = census.segmentsByReplicas();
    for (Set<List<DiskId>> lists : byCopies.values()) {
      lists.removeIf(
          replicas ->
              replicas.stream().noneMatch(this::isUp)
                  || Objects.equals(withoutSource.get(replicas), all.get(replicas)));
    }
    byCopies.values().removeIf(Set::isEmpty);
  }

  public void noteSealed(SegmentId segment) {
    candidates.add(segment);
  }

  public void wake() {
    if (!candidates.isEmpty() || scan != null) {
      proceeding.request();
    }
  }

  private void proceed() {
    if (proposing || pausing || context.view().get().inMinority()) {
      return;
    }
    if (scan != null && candidates.size() < TopicCommand.MAX_SEGMENTS) {
      scan.next().forEach(segment -> candidates.add(segment.id()));
      scan = scan.isFinished() ? null : scan;
    }
    int before = candidates.size();
    List<TopicCommand.AddReplicas.Addition> additions = choose(ClusterFitness.afterDrains(context));
    if (additions.isEmpty()
        && (candidates.size() < before || (scan != null && before < TopicCommand.MAX_SEGMENTS))) {
      pausing = true;
      context
          .loop()
          .schedule(
              ReplicaCensus.BETWEEN_TURNS,
              () -> {
                pausing = false;
                wake();
              });
    }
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
    for (SegmentId id : candidates.stream().limit(TopicCommand.MAX_SEGMENTS).toList()) {
      SealedSegment segment = context.topics().sealed(id);
      if (segment == null
          || expectedCopies(segment, clusterFitness) >= ZoneRule.REPLICAS
          || !hasSource(id, segment.replicas())) {
        candidates.remove(id);
        continue;
      }
      List<DiskId> holders = expectedHolders(id, segment.replicas(), clusterFitness).toList();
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
        candidates.remove(id); // A later round finds it again, once some broker could take it.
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
      targets
          .computeIfAbsent(
              clusterFitness.map().zoneRule().zoneOf(disk), zone -> new TreeSet<>(BEST_FIRST))
          .add(new Target(disk, clusterFitness.forNewWork(disk), backlogOf(disk), i));
    }

    return targets;
  }

  private int backlogOf(DiskId disk) {
    return (int)
        context
            .topics()
            .replicaTasks()
            .incompleteCopiesOf(disk)
            .filter(copy -> hasSource(copy.id(), copy.replicas()))
            .limit(MAX_TASKS_PER_REPLICA)
            .count();
  }

  private boolean hasSource(SegmentId segment, List<DiskId> replicas) {
    return replicas.stream()
        .anyMatch(
            disk -> isUp(disk) && !context.topics().replicaTasks().isCompleting(disk, segment));
  }

  private boolean isUp(DiskId disk) {
    return context.view().get().isUp(disk);
  }

  private long expectedCopies(SealedSegment segment, ClusterFitness clusterFitness) {
    return countSpread(
        expectedHolders(segment.id(), segment.replicas(), clusterFitness), clusterFitness);
  }

  private static long countSpread(Stream<DiskId> holders, ClusterFitness clusterFitness) {
    return clusterFitness.map().zoneRule().countSpread(holders);
  }

  /** The disks that have a complete copy, or will have once the brokers that are down return. */
  private Stream<DiskId> expectedHolders(
      SegmentId segment, List<DiskId> replicas, ClusterFitness clusterFitness) {
    return replicas.stream()
        .filter(
            disk ->
                context.topics().replicaTasks().hasPendingTask(disk, segment)
                    ? mayAcceptAppends(clusterFitness.of(disk))
                    : clusterFitness.of(disk) != BrokerFitness.LOST);
  }

  private static boolean mayAcceptAppends(BrokerFitness fitness) {
    return fitness != BrokerFitness.LOST && fitness != BrokerFitness.FULL;
  }
}
