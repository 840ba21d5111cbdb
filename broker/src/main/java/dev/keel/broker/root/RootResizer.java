package dev.keel.broker.root;

import static dev.keel.protocol.cluster.VnodeId.ROOT;

import dev.keel.protocol.cluster.DiskId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Takes the root between three replicas and five in one move. It never has four, since two of those
 * could share a zone, whose loss would leave no majority.
 */
final class RootResizer {
  private final ReplicaPlan plan;
  private final List<DiskId> replicas;
  private final int properSize;

  RootResizer(ReplicaPlan plan) {
    this.plan = plan;
    this.replicas = plan.replicaSet(ROOT).disks();
    this.properSize = plan.properSize(ROOT);
  }

  void resize() {
    if (!plan.isStable(ROOT)) {
      return;
    }
    if (replicas.size() > properSize) {
      shrink();
    } else if (replicas.size() < properSize) {
      grow();
    }
  }

  /**
   * Says whether the move was planned. It waits for a replica that must stay and is down, until
   * that is back or lost.
   */
  boolean shrink() {
    List<DiskId> bestFirst =
        replicas.stream()
            .sorted(
                Comparator.comparing(plan::isUp)
                    .thenComparing(plan::isServing)
                    .thenComparing(plan::isFit)
                    .reversed())
            .toList();
    List<DiskId> spread = plan.zoneRule().select(bestFirst.stream(), properSize);
    List<DiskId> kept =
        Stream.concat(spread.stream(), bestFirst.stream()).distinct().limit(properSize).toList();
    if (!plan.hasMajority(kept)
        || kept.stream().anyMatch(disk -> plan.isServing(disk) && !plan.isUp(disk))) {
      return false;
    }
    plan.move(ROOT, List.of(), replicas.stream().filter(disk -> !kept.contains(disk)).toList());
    return true;
  }

  private void grow() {
    List<DiskId> grown = new ArrayList<>(replicas);
    List<DiskId> bestFirst =
        plan.serving().stream()
            .filter(plan::isFit)
            .sorted(
                Comparator.<DiskId, Boolean>comparing(disk -> plan.isOutOfReach(ROOT, disk))
                    .thenComparing(plan::isFull)
                    .thenComparingInt(plan::share))
            .toList();
    for (DiskId disk : bestFirst) {
      if (grown.size() < properSize && plan.zoneRule().admits(grown, disk, properSize)) {
        grown.add(disk);
      }
    }
    if (grown.size() == properSize) {
      plan.move(ROOT, List.copyOf(grown.subList(replicas.size(), properSize)), List.of());
    }
  }
}
