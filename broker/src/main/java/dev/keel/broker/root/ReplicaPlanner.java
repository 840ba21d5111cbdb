package dev.keel.broker.root;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.Zone;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Decides where replicas and leaders should be. It is pure, and plans only the next few moves.
 *
 * <ol>
 *   <li>A move to a broker that has gone, or is no longer fit, is called off. So is one that the
 *       group's leader cannot reach, if another would do.
 *   <li>Replicas on disks that no longer serve, and then on those that are draining, are replaced.
 *   <li>Once that is done, the root is given its proper size. If every group has a majority,
 *       replicas that share a zone are parted, and shares of vnodes are evened out.
 *   <li>Once nothing moves, so are leaderships, one for each broker at a time.
 * </ol>
 *
 * <p>Every move keeps the {@link ZoneRule}, so the replicas of a lost zone wait for its return. A
 * replica goes to a full disk, and a repair to a degraded one, only as a last resort. It goes to
 * the broker with the smallest share, and among equals to one that has the group's other replicas
 * as partners already. It leaves a healthy broker only for one that has at least two fewer, or in a
 * trade that evens out leaderships, so every such move is a gain and the planning converges. A move
 * leaves the leader where it is if it can, since each change of leader is felt by clients.
 *
 * <p>A round is one turn of the control loop, and must be far shorter than an election's timeout.
 * So it begins no search once it has weighed {@link #MAX_CHOICES} choices. A search that the zone
 * rule makes hopeless weighs none, or it would keep later ones from their turn in every round.
 */
final class ReplicaPlanner {
  /** How many replicas may be on their way to one broker. It bounds the rate of copying. */
  static final int MAX_CONCURRENT_REPAIRS = 4;

  private static final int MAX_CONCURRENT_BALANCING_MOVES = 2;

  /** A choice is one broker for one replica. */
  static final int MAX_CHOICES = 20_000;

  /** A replica that might go to a given broker. */
  private record Candidate(VnodeId group, DiskId from) {}

  private final ReplicaPlan plan;

  /** A broker of each zone that could take a replica. */
  private final Map<Optional<Zone>, DiskId> oneOfEachZone = new LinkedHashMap<>();

  private int choices;

  private ReplicaPlanner(ReplicaPlan plan) {
    this.plan = plan;
    plan.serving().stream()
        .filter(plan::isLastResort)
        .forEach(disk -> oneOfEachZone.putIfAbsent(plan.zoneRule().zoneOf(disk), disk));
  }

  /**
   * The map with its next moves, which bear the next epoch.
   *
   * @param view says only who is up and fit
   * @param isOutOfReach whether a group's leader has failed to reach a disk
   */
  static ClusterMap plan(
      ClusterMap map, ClusterView view, BiPredicate<VnodeId, DiskId> isOutOfReach) {
    ReplicaPlan plan = new ReplicaPlan(map, view, isOutOfReach);
    ReplicaPlanner planner = new ReplicaPlanner(plan);
    boolean repairing = false;
    for (VnodeId group : plan.groups()) {
      repairing |= planner.repair(group);
    }
    if (!repairing) {
      new RootResizer(plan).resize();
    }
    if (!repairing && plan.groups().stream().allMatch(plan::hasMajority)) {
      plan.groups().forEach(planner::spreadOverZones);
      planner.balanceReplicas();
      if (plan.groups().stream().allMatch(group -> plan.replicaSet(group).move() == null)) {
        new LeaderBalancer(plan).balance();
      }
    }
    return plan.map();
  }

  /** Says whether the group's repair is under way, or waits only for its turn. */
  private boolean repair(VnodeId group) {
    ReplicaSet replicaSet = plan.replicaSet(group);
    DiskId gone =
        replicaSet.disks().stream()
            .filter(disk -> !plan.isServing(disk))
            .min(Comparator.comparing(plan::isUp))
            .orElse(null);
    if (gone == null || !plan.hasMajority(group)) {
      return false;
    }
    if (replicaSet.move() != null) {
      return true;
    }
    if (replicaSet.replicas().size() > plan.properSize(group)) {
      return new RootResizer(plan).shrink();
    }
    if (!anyZoneHasRoom(group, gone)) {
      return false;
    }
    if (choices >= MAX_CHOICES) {
      return true;
    }
    Optional<DiskId> best =
        bestNewcomer(group, gone, plan::isFit)
            .or(() -> bestNewcomer(group, gone, plan::isLastResort));
    best.filter(in -> plan.incomingMoves(in) < MAX_CONCURRENT_REPAIRS)
        .ifPresent(
            in -> {
              plan.keepLeader(group, gone);
              plan.move(group, in, gone);
            });
    return best.isPresent();
  }

  /** A group breaks the zone rule only after a zone was added, or a broker was given another. */
  private void spreadOverZones(VnodeId group) {
    DiskId out = mostCrowded(plan.replicaSet(group).disks());
    if (choices < MAX_CHOICES
        && !plan.hasRoomInZone(group, out, out)
        && plan.isStable(group)
        && anyZoneHasRoom(group, out)) {
      bestNewcomer(group, out, plan::isFit)
          .filter(in -> plan.incomingMoves(in) < MAX_CONCURRENT_BALANCING_MOVES)
          .ifPresent(in -> plan.move(group, in, out));
    }
  }

  /** The last replica of the zone that has the most. */
  private DiskId mostCrowded(List<DiskId> disks) {
    return Collections.max(
        disks.reversed(), Comparator.comparingInt(disk -> plan.zoneRule().inZoneOf(disk, disks)));
  }

  private boolean anyZoneHasRoom(VnodeId group, DiskId out) {
    return oneOfEachZone.values().stream().anyMatch(in -> plan.hasRoomInZone(group, in, out));
  }

  private Optional<DiskId> bestNewcomer(VnodeId group, DiskId out, Predicate<DiskId> eligible) {
    choices += plan.serving().size();
    return plan.serving().stream()
        .filter(disk -> eligible.test(disk) && plan.admits(group, disk, out))
        .min(
            Comparator.<DiskId, Boolean>comparing(disk -> plan.isOutOfReach(group, disk))
                .thenComparing(plan::isFull)
                .thenComparingInt(plan::share)
                .thenComparingLong(disk -> plan.newPartners(group, disk, out)));
  }

  /**
   * Only the brokers with the fewest replicas in their zone receive one, or a replica might have to
   * move twice.
   */
  private void balanceReplicas() {
    int largest = plan.serving().stream().mapToInt(plan::share).max().orElse(0);
    for (int shifts = 0; shifts < MAX_CONCURRENT_BALANCING_MOVES; shifts++) {
      List<DiskId> fit =
          plan.serving().stream().filter(disk -> plan.isFit(disk) && !plan.isFull(disk)).toList();
      Map<Optional<Zone>, Integer> smallestInZone = new HashMap<>();
      fit.forEach(
          disk -> smallestInZone.merge(plan.zoneRule().zoneOf(disk), plan.share(disk), Math::min));
      Map<Optional<Zone>, List<Candidate>> forZone = new HashMap<>();
      for (DiskId in : fit) {
        Optional<Zone> zone = plan.zoneRule().zoneOf(in);
        int smallest = requireNonNull(smallestInZone.get(zone));
        if (choices < MAX_CHOICES
            && plan.share(in) == smallest
            && largest >= smallest + 2
            && plan.incomingMoves(in) < MAX_CONCURRENT_BALANCING_MOVES) {
          bestCandidate(in, forZone.computeIfAbsent(zone, first -> candidatesForZoneOf(in)))
              .ifPresent(candidate -> plan.move(candidate.group(), in, candidate.from()));
        }
      }
    }
  }

  /** They serve for every broker of that zone that has the same share. */
  private List<Candidate> candidatesForZoneOf(DiskId in) {
    return plan.serving().stream()
        .filter(from -> plan.share(from) >= plan.share(in) + 2)
        .flatMap(from -> plan.vnodesOf(from).stream().map(group -> new Candidate(group, from)))
        .filter(candidate -> plan.hasRoomInZone(candidate.group(), in, candidate.from()))
        .toList();
  }

  private Optional<Candidate> bestCandidate(DiskId in, List<Candidate> candidates) {
    choices += candidates.size();
    return candidates.stream()
        .filter(
            candidate ->
                plan.share(candidate.from()) >= plan.share(in) + 2
                    && plan.admits(candidate.group(), in, candidate.from())
                    && !plan.isOutOfReach(candidate.group(), in)
                    && plan.isStable(candidate.group()))
        .min(
            Comparator.<Candidate>comparingInt(candidate -> -plan.share(candidate.from()))
                .thenComparingLong(
                    candidate -> plan.newPartners(candidate.group(), in, candidate.from()))
                .thenComparing(candidate -> plan.isFirst(candidate.group(), candidate.from()))
                .thenComparingInt(candidate -> candidate.group().value()));
  }
}
