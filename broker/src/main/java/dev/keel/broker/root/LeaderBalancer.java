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
 * Evens out how many vnodes each broker is first in, by reordering their replicas. A broker with
 * too many may share no vnode with one that has too few, so a leadership is passed along a chain.
 */
final class LeaderBalancer {
  /** A vnode whose first place could pass from one broker to the next in a chain. */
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
   * Passes one on, since all of a vnode's groups feel its handover, and many at once make a
   * stampede. That comes to an end, as each chain takes one from a broker for one that had at least
   * two fewer.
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

  /** Looks for the nearest of the brokers that lead the fewest, among those that chains reach. */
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
