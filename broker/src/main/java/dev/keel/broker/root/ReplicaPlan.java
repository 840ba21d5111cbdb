package dev.keel.broker.root;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.ZoneRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/** The next map's replica sets while they are being planned, and each broker's resulting load. */
final class ReplicaPlan {
  private final ClusterMap map;
  private final ClusterView view;
  private final BiPredicate<VnodeId, DiskId> isOutOfReach;
  private final Map<VnodeId, ReplicaSet> replicaSets;
  private final ZoneRule zoneRule;
  private final int rootSize;

  /**
   * For each serving disk that is not draining, in the roster's order, its vnodes once all moves
   * have been made.
   */
  private final Map<DiskId, Set<VnodeId>> shares = new LinkedHashMap<>();

  private final Map<DiskId, Integer> incomingMoves = new HashMap<>();

  ReplicaPlan(ClusterMap map, ClusterView view, BiPredicate<VnodeId, DiskId> isOutOfReach) {
    this.isOutOfReach = isOutOfReach;
    this.map = map;
    this.view = view;
    this.replicaSets = map.replicaSets();
    List<DiskId> staying = map.staying();
    staying.stream()
        .filter(map::isServing)
        .forEach(disk -> shares.put(disk, new LinkedHashSet<>()));
    this.zoneRule = map.zoneRule();
    this.rootSize = zoneRule.selectRoot(staying).size();

    replicaSets.replaceAll(this::withoutStalledMove);
    replicaSets.keySet().forEach(this::count);
  }

  ClusterMap map() {
    return map.withReplicaSets(replicaSets);
  }

  /** The root, and then the vnodes. */
  List<VnodeId> groups() {
    return List.copyOf(replicaSets.keySet());
  }

  ReplicaSet replicaSet(VnodeId group) {
    return requireNonNull(replicaSets.get(group));
  }

  Set<DiskId> serving() {
    return shares.keySet();
  }

  boolean isServing(DiskId disk) {
    return shares.containsKey(disk);
  }

  boolean isFit(DiskId disk) {
    return isServing(disk) && view.isFit(disk);
  }

  boolean isOutOfReach(VnodeId group, DiskId disk) {
    return isOutOfReach.test(group, disk);
  }

  /** How many replicas a group should have. */
  int properSize(VnodeId group) {
    return group.equals(VnodeId.ROOT) ? Math.max(rootSize, ZoneRule.REPLICAS) : ZoneRule.REPLICAS;
  }

  ZoneRule zoneRule() {
    return zoneRule;
  }

  /** Whether a disk is new to a group, and its zone has room once {@code out} has left. */
  boolean admits(VnodeId group, DiskId in, DiskId out) {
    return replicaSet(group).incarnationOf(in).isEmpty() && hasRoomInZone(group, in, out);
  }

  /** The answer is the same for every disk in the zone of {@code in}. */
  boolean hasRoomInZone(VnodeId group, DiskId in, DiskId out) {
    List<DiskId> staying = new ArrayList<>(replicaSet(group).disks());
    int size = staying.size();
    staying.remove(out);
    return zoneRule.hasRoomInZoneOf(in, staying, size);
  }

  /** A degraded disk is better for a group than a missing replica. One that is stopping is not. */
  boolean isLastResort(DiskId disk) {
    BrokerLiveness seen = view.liveness().get(disk);
    return seen != null && seen.up() && !seen.condition().stopping() && isServing(disk);
  }

  boolean isUp(DiskId disk) {
    return view.isUp(disk);
  }

  boolean isFull(DiskId disk) {
    BrokerLiveness seen = view.liveness().get(disk);
    return seen != null && seen.condition().full();
  }

  /** Whether enough of a group is up for it to make a move. */
  boolean hasMajority(VnodeId group) {
    return hasMajority(replicaSet(group).disks());
  }

  boolean hasMajority(List<DiskId> disks) {
    return 2 * disks.stream().filter(view::isUp).count() > disks.size();
  }

  /**
   * Whether a group has no move under way and only fit replicas, so that it may move for balance.
   */
  boolean isStable(VnodeId group) {
    return replicaSet(group).move() == null
        && replicaSet(group).disks().stream().allMatch(this::isFit);
  }

  /** The vnodes that a disk will have. */
  Set<VnodeId> vnodesOf(DiskId disk) {
    return shares.getOrDefault(disk, Set.of());
  }

  int share(DiskId disk) {
    return vnodesOf(disk).size();
  }

  /** How many replicas are on their way to a disk. */
  int incomingMoves(DiskId disk) {
    return incomingMoves.getOrDefault(disk, 0);
  }

  /** With how many brokers {@code in} would share a vnode for the first time. */
  long newPartners(VnodeId group, DiskId in, DiskId out) {
    return replicaSet(group).disks().stream()
        .filter(other -> !other.equals(out))
        .filter(other -> Collections.disjoint(vnodesOf(in), vnodesOf(other)))
        .count();
  }

  void move(VnodeId group, DiskId in, DiskId out) {
    move(group, List.of(in), List.of(out));
  }

  void move(VnodeId group, List<DiskId> in, List<DiskId> out) {
    check(replicaSet(group).move() == null, "a group makes one move at a time");
    replicaSets.put(
        group, replicaSet(group).with(new ReplicaMove(map.epoch() + 1, in, out, false)));
    out.stream().filter(this::isServing).forEach(disk -> vnodesOf(disk).remove(group));
    count(group);
  }

  boolean isFirst(VnodeId group, DiskId disk) {
    return replicaSet(group).disks().getFirst().equals(disk);
  }

  /**
   * When the preferred leader is gone, prefers the replica that now leads, so that the replacement
   * does not take over.
   */
  void keepLeader(VnodeId group, DiskId gone) {
    if (isFirst(group, gone)) {
      view.leaders().stream()
          .filter(hint -> hint.vnode().equals(group) && isFit(hint.leader()))
          .forEach(hint -> putFirst(group, hint.leader()));
    }
  }

  void putFirst(VnodeId group, DiskId leader) {
    replicaSets.put(group, replicaSet(group).ledBy(leader));
  }

  /**
   * Calls off a move to an unfit broker, which may never catch up, unless that broker is up and
   * there is no alternative. Calls off a shrink if those that would remain have no majority, since
   * it could not be made, and would hold up every repair of the group.
   */
  private ReplicaSet withoutStalledMove(VnodeId group, ReplicaSet replicaSet) {
    ReplicaMove move = replicaSet.move();
    if (move != null && move.in().isEmpty() && !hasMajority(replicaSet.moved().disks())) {
      return replicaSet.with(move.cancel());
    }
    if (move == null || move.in().stream().allMatch(in -> suits(group, in))) {
      return replicaSet;
    }
    return isOnlyChoice(group, move) ? replicaSet : replicaSet.with(move.cancel());
  }

  private boolean suits(VnodeId group, DiskId disk) {
    return isFit(disk) && !isOutOfReach(group, disk);
  }

  /** A root that was to grow can always stay as it is. */
  private boolean isOnlyChoice(VnodeId group, ReplicaMove move) {
    return !move.out().isEmpty()
        && move.in().stream().allMatch(in -> isServing(in) && view.isUp(in))
        && serving().stream()
            .noneMatch(disk -> suits(group, disk) && admits(group, disk, move.out().getFirst()));
  }

  /** A move that is stuck without a majority does not count against its target's limit. */
  private void count(VnodeId group) {
    ReplicaSet replicaSet = replicaSet(group);
    ReplicaMove move = replicaSet.move();
    boolean moving = move != null && !move.cancelled();
    if (move != null && moving && hasMajority(group)) {
      move.in().forEach(in -> incomingMoves.merge(in, 1, Integer::sum));
    }
    if (!group.equals(VnodeId.ROOT)) {
      (moving ? replicaSet.moved() : replicaSet)
          .disks().stream()
              .filter(this::isServing)
              .forEach(disk -> requireNonNull(shares.get(disk)).add(group));
    }
  }
}
