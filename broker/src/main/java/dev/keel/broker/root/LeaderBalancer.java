package dev.keel.broker.root;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/**
 * Balances preferred leaders across brokers by reordering vnodes' replica sets. A broker with too
 * many may share no vnode with one that has too few, so leaderships are shifted along a path of
 * brokers.
 */
final class LeaderBalancer {
  /** A vnode whose leadership could shift from one broker to the next on a path. */
  private record Edge(VnodeId vnode, DiskId from) {}

  private final ReplicaPlan plan;
  private final Map<DiskId, List<VnodeId>> led = new LinkedHashMap<>();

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
   * Shifts along one path only, since a leadership transfer disturbs all of a vnode's consumer
   * groups. Balancing converges, as each path moves a leadership to a broker that had at least two
   * fewer.
   */
  void balanceOne() {
    int fewest = led.values().stream().mapToInt(List::size).min().orElse(0);
    List<DiskId> overloaded =
        led.keySet().stream()
            .filter(disk -> ledBy(disk).size() >= fewest + 2)
            .sorted(Comparator.comparingInt(disk -> -ledBy(disk).size()))
            .toList();
    for (DiskId source : overloaded) {
      if (shiftOneFrom(source)) {
        return;
      }
    }
  }

  /** Searches breadth-first for the nearest of the reachable brokers that lead the fewest. */
  private boolean shiftOneFrom(DiskId start) {
    Map<DiskId, Edge> reached = new LinkedHashMap<>();
    Queue<DiskId> frontier = new ArrayDeque<>(List.of(start));
    while (!frontier.isEmpty()) {
      DiskId from = frontier.remove();
      for (VnodeId vnode : ledBy(from)) {
        for (DiskId to : plan.replicaSet(vnode).disks()) {
          if (plan.isServing(to)
              && !to.equals(start)
              && reached.putIfAbsent(to, new Edge(vnode, from)) == null) {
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
    return end.isPresent();
  }

  private void shiftAlong(Map<DiskId, Edge> edges, DiskId end) {
    DiskId to = end;
    for (Edge edge = edges.get(to); edge != null; edge = edges.get(to)) {
      plan.putFirst(edge.vnode(), to);

      to = edge.from();
    }
  }

  private List<VnodeId> ledBy(DiskId disk) {
    return requireNonNull(led.get(disk));
  }
}
