package dev.keel.protocol.cluster;

import java.util.List;
import java.util.Optional;

/**
 * What the root group agrees on. Every broker keeps a copy on its own disk, so the root is never on
 * the path of a record or a commit.
 *
 * @param epoch rises with each change
 * @param maxRecordBytes the most that one record's key, value and headers may hold together
 * @param root the replicas of the root group
 */
public record ClusterMap(
    ClusterId id,
    long epoch,
    int maxRecordBytes,
    List<Broker> roster,
    List<DiskId> root,
    Ring ring) {
  public static final int DEFAULT_MAX_RECORD_BYTES = 1 << 20;

  /** The highest limit on records that a cluster may choose. It leaves room within a frame. */
  public static final int HIGHEST_MAX_RECORD_BYTES = 8 << 20;

  public Optional<Broker> broker(DiskId disk) {
    return roster.stream().filter(broker -> broker.disk().equals(disk)).findFirst();
  }

  /** The replicas of a vnode or of the root; none if there is no such vnode. */
  public List<DiskId> replicasOf(VnodeId id) {
    if (id.equals(VnodeId.ROOT)) {
      return root;
    }
    return ring.vnodes().stream()
        .filter(vnode -> vnode.id().equals(id))
        .findFirst()
        .map(Vnode::replicas)
        .orElse(List.of());
  }
}
