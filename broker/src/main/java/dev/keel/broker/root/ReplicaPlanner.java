package dev.keel.broker.root;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides where replicas and leaders should be. It is pure, and plans only the next few moves.
 *
 * <ol>
 *   <li>A move to a broker that has gone, or is no longer fit, is called off.
 *   <li>Replicas on disks that no longer serve are replaced.
 *   <li>Once that is done, the root is given its proper size, and shares of vnodes are evened out.
 *   <li>Once nothing moves, so are leaderships, one at a time.
 * </ol>
 *
 * <p>A replica goes to a full disk, and a repair to a degraded one, only as a last resort. It goes
 * to the broker with the smallest share, and among equals to one that has the group's other
 * replicas as partners already. It leaves a healthy broker only for one that has at least two
 * fewer, so every such move is a gain and the planning converges. A move leaves the leader where it
 * is if it can, since each change of leader is felt by clients.
 */
final class ReplicaPlanner {
  /** How many replicas may be on their way to one broker. It bounds the rate of copying. */
  static final int MAX_CONCURRENT_REPAIRS = 4;

  private static final int MAX_CONCURRENT_BALANCING_MOVES = 2;

  /** A replica that might go to a given broker. */
  private record Candidate(VnodeId group, DiskId from) {}

  private final ReplicaPlan plan;

  private ReplicaPlanner(ReplicaPlan plan) {
    this.plan = plan;
  }

  /**
   * The map with its next moves, which bear the next epoch.
   *
   * @param view says only who is up and fit
   */
  static ClusterMap plan(ClusterMap map, ClusterView view) {
    ReplicaPlan plan = new ReplicaPlan(map, view);
    ReplicaPlanner planner = new ReplicaPlanner(plan);
    boolean repairing = false;
    for (VnodeId group : plan.groups()) {
      repairing |= planner.repair(group);
    }
    if (!repairing) {
      planner.resizeRoot();
      planner.balanceReplicas();
      if (plan.groups().stream().allMatch(group -> plan.replicaSet(group).move() == null)) {
        new LeaderBalancer(plan).balanceOne();
      }
    }
    return plan.map();
  }

  /** Says whether the group's repair is under way, or waits only for its turn. */
  private boolean repair(VnodeId group) {
    ReplicaSet replicaSet = plan.replicaSet(group);
    DiskId gone =
        replicaSet.disks().stream().filter(disk -> !plan.isServing(disk)).findFirst().orElse(null);
    if (gone == null || !plan.hasMajority(group)) {
      return false;
    }
    if (replicaSet.move() != null) {
      return true;
    }
    if (group.equals(VnodeId.ROOT) && replicaSet.replicas().size() > rootSize()) {
      plan.move(group, null, gone);
      return true;
    }
    Optional<DiskId> best =
        bestNewcomer(group, gone, plan::mayJoin)
            .or(() -> bestNewcomer(group, gone, plan::mayJoinAsLastResort));
    best.filter(in -> plan.incomingMoves(in) < MAX_CONCURRENT_REPAIRS)
        .ifPresent(
            in -> {
              plan.keepLeader(group, gone);
              plan.move(group, in, gone);
            });
    return best.isPresent();
  }

  private void resizeRoot() {
    if (plan.isStable(VnodeId.ROOT)) {
      List<DiskId> root = plan.replicaSet(VnodeId.ROOT).disks();
      if (root.size() > rootSize()) {
        plan.move(VnodeId.ROOT, null, root.getLast());
      } else if (root.size() < rootSize()) {
        bestNewcomer(VnodeId.ROOT, null, plan::mayJoin)
            .ifPresent(in -> plan.move(VnodeId.ROOT, in, null));
      }
    }
  }

  private int rootSize() {
    return ClusterMap.rootReplicasAmong(plan.serving().size());
  }

  private Optional<DiskId> bestNewcomer(
      VnodeId group, @Nullable DiskId out, BiPredicate<ReplicaSet, DiskId> eligible) {
    return plan.serving().stream()
        .filter(disk -> eligible.test(plan.replicaSet(group), disk))
        .min(
            Comparator.comparing(plan::isFull)
                .thenComparingInt(plan::share)
                .thenComparingLong(disk -> plan.newPartners(group, disk, out)));
  }

  /**
   * Only the brokers with the fewest replicas receive one, or a replica might have to move twice.
   */
  private void balanceReplicas() {
    int largest = plan.serving().stream().mapToInt(plan::share).max().orElse(0);
    for (int shifts = 0; shifts < MAX_CONCURRENT_BALANCING_MOVES; shifts++) {
      List<DiskId> fit =
          plan.serving().stream().filter(disk -> plan.isFit(disk) && !plan.isFull(disk)).toList();
      int smallest = fit.stream().mapToInt(plan::share).min().orElse(largest);
      for (DiskId in : fit) {
        if (plan.share(in) == smallest
            && largest >= smallest + 2
            && plan.incomingMoves(in) < MAX_CONCURRENT_BALANCING_MOVES) {
          bestCandidate(in)
              .ifPresent(candidate -> plan.move(candidate.group(), in, candidate.from()));
        }
      }
    }
  }

  private Optional<Candidate> bestCandidate(DiskId in) {
    return plan.groups().stream()
        .filter(group -> !group.equals(VnodeId.ROOT) && plan.isStable(group))
        .filter(group -> plan.mayJoin(plan.replicaSet(group), in))
        .flatMap(
            group ->
                plan.replicaSet(group).disks().stream().map(from -> new Candidate(group, from)))
        .filter(candidate -> plan.share(candidate.from()) >= plan.share(in) + 2)
        .min(
            Comparator.<Candidate>comparingInt(candidate -> -plan.share(candidate.from()))
                .thenComparingLong(
                    candidate -> plan.newPartners(candidate.group(), in, candidate.from()))
                .thenComparing(candidate -> plan.isFirst(candidate.group(), candidate.from())));
  }
}
