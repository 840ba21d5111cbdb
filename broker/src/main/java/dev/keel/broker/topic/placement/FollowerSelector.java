package dev.keel.broker.topic.placement;

import dev.keel.protocol.cluster.Copysets;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.segment.Placement;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses a writer's followers, under the {@link ZoneRule}. A writer whose own copyset has an unfit
 * broker uses another of its fixed {@link Copysets}. Otherwise it names a broker that is down,
 * whose copy is filled when it returns. It does not look further for that, since when a zone fails,
 * the brokers that seem to be up in it are only those not yet noticed. It goes beyond its copysets
 * only to have a majority up, or to avoid a broker that is lost, full or draining.
 */
public final class FollowerSelector {
  private final ClusterFitness clusterFitness;
  private final ZoneRule zoneRule;
  private final Copysets copysets;

  public FollowerSelector(ClusterFitness clusterFitness) {
    this.clusterFitness = clusterFitness;
    this.zoneRule = clusterFitness.map().zoneRule();
    this.copysets = clusterFitness.map().copysets();
  }

  List<DiskId> followersOf(DiskId writer) {
    List<DiskId> fixed =
        Collections.min(
            copysets.containing(writer),
            Comparator.comparingLong(this::countUnavailable).thenComparingInt(this::unfitness));
    List<DiskId> chosen = fixed;
    if (countUnavailable(fixed) > 1 || fixed.stream().anyMatch(this::isUnavailableForLong)) {
      List<DiskId> fittest =
          zoneRule.select(
              Stream.concat(Stream.of(writer), fittestFirst(copysets.circleFrom(writer))),
              ZoneRule.REPLICAS);
      chosen = countUnavailable(fittest) < countUnavailable(fixed) ? fittest : fixed;
    }
    return without(chosen, writer);
  }

  /**
   * The followers for which there is a better replacement. One that is stopping or down will most
   * likely be back, and is then caught up. So its segments wait, as its vnodes do, until it is
   * lost.
   */
  public List<DiskId> followersToReplace(Placement placement) {
    return placement.followers().reversed().stream()
        .filter(follower -> shouldReplace(placement, follower))
        .toList();
  }

  /** The best replacement for a follower, unless only one of the {@code excluded} is that good. */
  Optional<DiskId> replacementFor(Placement placement, DiskId out, List<DiskId> excluded) {
    List<DiskId> candidates = replacementsFor(placement, out);
    return candidates.stream()
        .filter(disk -> !excluded.contains(disk))
        .findFirst()
        .filter(disk -> fitness(disk) == fitness(candidates.getFirst()));
  }

  private boolean shouldReplace(Placement placement, DiskId follower) {
    BrokerFitness present = clusterFitness.of(follower);
    boolean crowded = !zoneRule.admits(without(placement.replicas(), follower), follower);
    if (clusterFitness.map().isDraining(follower)) {
      return !replacementsFor(placement, follower).isEmpty();
    }
    if (present == BrokerFitness.STOPPING
        || present == BrokerFitness.DOWN
        || (present == BrokerFitness.FIT && !crowded)) {
      return false;
    }
    return replacementFor(placement, follower, List.of())
        .filter(disk -> crowded || present.isWorseThan(fitness(disk)))
        .isPresent();
  }

  /** The best first: the writer's partners that can take records, or failing those, any broker. */
  private List<DiskId> replacementsFor(Placement placement, DiskId out) {
    List<DiskId> staying = without(placement.replicas(), out);
    Predicate<DiskId> eligible =
        disk ->
            !disk.equals(out)
                && fitness(disk).acceptsAppends()
                && !clusterFitness.map().isDraining(disk)
                && zoneRule.admits(staying, disk);
    List<DiskId> partners =
        fittestFirst(
                copysets.containing(placement.writer()).stream()
                    .sorted(Comparator.comparing(copyset -> !copyset.containsAll(staying)))
                    .flatMap(List::stream)
                    .filter(eligible))
            .toList();
    return partners.isEmpty()
        ? fittestFirst(copysets.circleFrom(placement.writer()).filter(eligible)).toList()
        : partners;
  }

  private Stream<DiskId> fittestFirst(Stream<DiskId> disks) {
    return disks.sorted(Comparator.comparing(this::fitness));
  }

  private boolean isUnavailableForLong(DiskId disk) {
    return switch (fitness(disk)) {
      case LOST, FULL, DRAINING -> true;
      case FIT, DEGRADED, STOPPING, DOWN -> false;
    };
  }

  private long countUnavailable(List<DiskId> disks) {
    return disks.stream().filter(disk -> fitness(disk).isWorseThan(BrokerFitness.DEGRADED)).count();
  }

  private int unfitness(List<DiskId> disks) {
    return disks.stream().mapToInt(disk -> fitness(disk).rank()).sum();
  }

  private BrokerFitness fitness(DiskId disk) {
    return clusterFitness.forNewWork(disk);
  }

  private static List<DiskId> without(List<DiskId> disks, DiskId left) {
    return disks.stream().filter(disk -> !disk.equals(left)).toList();
  }
}
