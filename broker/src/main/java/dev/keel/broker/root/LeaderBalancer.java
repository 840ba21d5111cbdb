package dev.keel.broker.root;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;

/**
 * Balances preferred leaders across brokers by reordering vnodes' replica sets. A broker with too
 * many may share no vnode with one that has too few, so leaderships are shifted along a short path
 * of brokers. If there is none, two brokers trade replicas to make one.
 */
final class LeaderBalancer {
  /** Each step is an election, and in a large cluster a path could lead round half of the ring. */
  private static final int LONGEST_PATH = 8;

  /** A vnode whose leadership could shift from one broker to the next, as a path's step from 1. */
  private record Edge(VnodeId vnode, DiskId from, int step) {}

  private final ReplicaPlan plan;
  private final Map<DiskId, List<VnodeId>> led = new LinkedHashMap<>();

  /** The brokers on this round's paths, whose entries in {@link #led} are out of date. */
  private final Set<DiskId> shifted = new HashSet<>();

  LeaderBalancer(ReplicaPlan plan) {
    this.plan = plan;
    plan.serving().forEach(disk -> led.put(disk, new ArrayList<>()));
    for (VnodeId group : plan.groups()) {
      DiskId first = plan.replicaSet(group).disks().getFirst();
      if (!group.equals(VnodeId.ROOT) && plan.isServing(first)) {
        ledBy(first).add(group);
      }
    }
  }

  /**
   * Shifts along paths that share no broker, since a leadership transfer disturbs all of a vnode's
   * consumer groups. Balancing converges, as each path moves a leadership to a broker that had at
   * least two fewer.
   */
  void balance() {
    int fewest = led.values().stream().mapToInt(List::size).min().orElse(0);
    List<DiskId> overloaded =
        led.keySet().stream()
            .filter(disk -> ledBy(disk).size() >= fewest + 2)
            .sorted(Comparator.comparingInt(disk -> -ledBy(disk).size()))
            .toList();
    overloaded.stream().filter(source -> !shifted.contains(source)).forEach(this::shiftOneFrom);
    if (shifted.isEmpty() && overloaded.stream().noneMatch(this::makePathFrom)) {
      led.values().forEach(this::spreadSuccessors);
    }
  }

  /** Gives a replica of one of its vnodes to a broker that leads at least two fewer, if it can. */
  private boolean makePathFrom(DiskId start) {
    return led.keySet().stream()
        .filter(end -> ledBy(end).size() + 2 <= ledBy(start).size() && canTakeReplica(end))
        .min(Comparator.comparingInt(end -> ledBy(end).size()))
        .filter(end -> ledBy(start).stream().anyMatch(vnode -> tradeInto(vnode, end)))
        .isPresent();
  }

  /** The broker that leaves the vnode gets another of the newcomer's, so that no share changes. */
  private boolean tradeInto(VnodeId vnode, DiskId newcomer) {
    for (DiskId leaver : plan.replicaSet(vnode).disks().reversed()) {
      if (canMove(vnode, newcomer, leaver)) {
        for (VnodeId other : plan.vnodesOf(newcomer)) {
          if (!plan.isFirst(other, newcomer) && canMove(other, leaver, newcomer)) {
            plan.move(vnode, newcomer, leaver);
            plan.move(other, leaver, newcomer);
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean canMove(VnodeId vnode, DiskId in, DiskId out) {
    return canTakeReplica(in)
        && plan.isStable(vnode)
        && plan.admits(vnode, in, out)
        && !plan.isOutOfReach(vnode, in);
  }

  private boolean canTakeReplica(DiskId disk) {
    return plan.isFit(disk) && !plan.isFull(disk);
  }

  /**
   * Gives one broker's vnodes different second choices, so that its leaderships do not all fall to
   * one neighbour when it stops. No leadership moves.
   */
  private void spreadSuccessors(List<VnodeId> vnodes) {
    Map<DiskId, Integer> inherited = new HashMap<>();
    vnodes.forEach(
        vnode -> inherited.merge(plan.replicaSet(vnode).disks().get(1), 1, Integer::sum));
    for (VnodeId vnode : vnodes) {
      List<DiskId> disks = plan.replicaSet(vnode).disks();
      DiskId second = disks.get(1);
      DiskId third = disks.getLast();
      if (inherited.getOrDefault(second, 0) >= inherited.getOrDefault(third, 0) + 2) {
        inherited.merge(second, -1, Integer::sum);
        inherited.merge(third, 1, Integer::sum);
        plan.putFirst(vnode, third);
        plan.putFirst(vnode, disks.getFirst());
      }
    }
  }

  /** Searches breadth-first for the nearest of the reachable brokers that lead the fewest. */
  private void shiftOneFrom(DiskId start) {
    Map<DiskId, Edge> reached = new LinkedHashMap<>();
    Queue<DiskId> frontier = new ArrayDeque<>(List.of(start));
    while (!frontier.isEmpty()) {
      DiskId from = frontier.remove();
      int step = from.equals(start) ? 1 : requireNonNull(reached.get(from)).step() + 1;
      for (VnodeId vnode : ledBy(from)) {
        for (DiskId to : plan.replicaSet(vnode).disks()) {
          if (plan.isServing(to)
              && !to.equals(start)
              && !shifted.contains(to)
              && reached.putIfAbsent(to, new Edge(vnode, from, step)) == null
              && step < LONGEST_PATH) {
            frontier.add(to);
          }
        }
      }
    }
    Optional<DiskId> end =
        reached.keySet().stream()
            .min(Comparator.comparingInt(disk -> ledBy(disk).size()))
            .filter(disk -> ledBy(disk).size() + 2 <= ledBy(start).size());
    end.ifPresent(disk -> shiftAlong(reached, disk));
  }

  private void shiftAlong(Map<DiskId, Edge> edges, DiskId end) {
    DiskId to = end;
    shifted.add(end);
    for (Edge edge = edges.get(to); edge != null; edge = edges.get(to)) {
      plan.putFirst(edge.vnode(), to);
      to = edge.from();
      shifted.add(to);
    }
  }

  private List<VnodeId> ledBy(DiskId disk) {
    return requireNonNull(led.get(disk));
  }
}
