package dev.keel.protocol.cluster;

import java.util.List;

/**
 * One arc of the ring and the disks that replicate it.
 *
 * @param start the arc's first hash; it runs up to the next vnode's start
 */
public record Vnode(VnodeId id, long start, ReplicaSet replicaSet) {
  /** The first of them leads whenever it can, which keeps leaders evenly spread. */
  public List<DiskId> replicas() {
    return replicaSet.disks();
  }
}
