package dev.keel.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One arc of the ring and the disks that replicate it.
 *
 * @param start the arc's first hash; it runs up to the next vnode's start
 * @param parent the vnode that this one is being split from. Until the split is complete, a replica
 *     may start only from the state that its replica of the parent hands over
 */
public record Vnode(
    VnodeId id, long start, ReplicaSet replicaSet, @Nullable VnodeId parent, RecoveryFence fence) {
  public Vnode(VnodeId id, long start, ReplicaSet replicaSet, @Nullable VnodeId parent) {
    this(id, start, replicaSet, parent, RecoveryFence.NONE);
  }

  /** The first of them leads whenever it can, which keeps leaders evenly spread. */
  public List<DiskId> replicas() {
    return replicaSet.disks();
  }

  /** The epoch of the map that last ordered its recovery, or zero. */
  public long recoveryEpoch() {
    return replicaSet.recovery() == null ? 0 : replicaSet.recovery().epoch();
  }

  /** This child, once its split is complete. */
  public Vnode completed() {
    return new Vnode(id, start, replicaSet, null, fence);
  }

  public Vnode with(ReplicaSet changed) {
    return new Vnode(id, start, changed, parent, fence);
  }
}
