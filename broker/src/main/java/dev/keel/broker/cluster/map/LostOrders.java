package dev.keel.broker.cluster.map;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Failure;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds what a root had ordered that its recovery never heard of, since only brokers that were away
 * knew. A disk that has acted on such an order cannot follow the recovered root.
 */
public final class LostOrders {
  private LostOrders() {}

  /**
   * The vnodes that a disk was given and that no longer exist, and those that it has left, and so
   * forgotten, but is still taken to replicate.
   */
  public static Stream<VnodeId> groupsIn(ClusterMap old, ClusterMap recovered, DiskId disk) {
    Map<VnodeId, ReplicaSet> now = recovered.replicaSets();
    return old.ring().vnodes().stream()
        .filter(
            vnode -> {
              ReplicaSet then = vnode.replicaSet();
              ReplicaSet current = now.get(vnode.id());
              return current == null
                  ? then.incarnationOf(disk).isPresent()
                  : current.incarnationOf(disk).filter(then::hasEnded).isPresent();
            })
        .map(Vnode::id);
  }

  public static Failure failure(VnodeId group) {
    return Failure.refused(
        ErrorCode.WRONG_CLUSTER,
        "The root was recovered without this broker, which has a move or a split of %s that no other knew. Start it with an empty directory."
            .formatted(group));
  }
}
