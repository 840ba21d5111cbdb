package dev.keel.broker.topic.seal;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.wire.DataRequest.Fence;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * Whether the replies to a segment's fences include every acknowledged record. It always takes a
 * majority of the replicas. A tenure that the placement does not name may have lost records that
 * its disk acknowledged, so a majority with such a reply is not enough by itself.
 */
enum FenceQuorum {
  /** Fewer than a majority have answered. */
  NO_MAJORITY,
  /** A silent replica may be the only one that still has an acknowledged record. */
  WAITING,
  /** The longest reply has every acknowledged record. */
  COMPLETE,
  /**
   * The silent replicas will never answer. A record is lost only if another disk has lost it too.
   */
  ALL_THAT_IS_LEFT;

  static FenceQuorum of(
      Placement placement, Collection<Fence.Fenced> replies, Predicate<DiskId> countsAsEmpty) {
    if (replies.size() < placement.majority()) {
      return NO_MAJORITY;
    }
    List<DiskId> silent = silentOf(placement, replies);
    long admitted =
        replies.stream()
            .filter(reply -> reply.tenure().equals(placement.tenureOf(reply.witness().disk())))
            .count();
    if (admitted >= placement.majority() || silent.isEmpty() || includeWriter(placement, replies)) {
      return COMPLETE;
    }
    return silent.stream().allMatch(countsAsEmpty) ? ALL_THAT_IS_LEFT : WAITING;
  }

  static List<DiskId> silentOf(Placement placement, Collection<Fence.Fenced> replies) {
    return placement.replicas().stream()
        .filter(disk -> replies.stream().noneMatch(reply -> reply.witness().disk().equals(disk)))
        .toList();
  }

  /** A writer that has run all along has every record, and acknowledges none once it is fenced. */
  static boolean includeWriter(Placement placement, Collection<Fence.Fenced> replies) {
    return replies.stream()
        .map(Fence.Fenced::witness)
        .anyMatch(
            each -> each.disk().equals(placement.writer()) && each.boot().equals(placement.boot()));
  }

  boolean decides() {
    return this == COMPLETE || this == ALL_THAT_IS_LEFT;
  }
}
