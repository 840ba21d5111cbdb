package dev.keel.client.internal.admin;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.RootStatus;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.wire.VnodeStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster view, with the status that the root's leader and each vnode's leader reported.
 *
 * @param root null if its leader did not answer
 * @param vnodes those whose leaders answered; the map says how many there should be
 */
public record ClusterStatus(ClusterView view, @Nullable RootStatus root, List<VnodeStatus> vnodes) {
  /** Whether every vnode has a leader that answers. */
  public boolean isServing() {
    return vnodes.size() == view.map().ring().vnodes().size();
  }

  /**
   * How many segments and Raft groups lack a replica that is up and complete. Zero means that any
   * one disk may be lost, so uncertain cases count too: a Raft group that did not answer or used an
   * old cluster map, and a broker that is down but not yet declared lost.
   */
  public int underReplicated() {
    ClusterMap map = view.map();
    int segments = vnodes.stream().mapToInt(VnodeStatus::underReplicated).sum();
    long wholeVnodes = vnodes.stream().filter(this::isFullyReplicated).count();
    int shortRoot = root != null && root.votersCaughtUp() && hasAllReplicas(VnodeId.ROOT) ? 0 : 1;
    int silent = root == null ? 0 : root.unresponsive().size();
    int allVnodes = Math.max(map.ring().vnodes().size(), root == null ? 0 : root.vnodes());
    return segments + allVnodes - (int) wholeVnodes + shortRoot + silent;
  }

  /**
   * The topics with a range that has lost a majority of its replicas: see {@link
   * ClusterAdmin#reviveTopic}.
   */
  public List<String> offlineTopics() {
    return vnodes.stream().flatMap(vnode -> vnode.offlineTopics().stream()).sorted().toList();
  }

  /** The topics whose retention deletes nothing until {@link VnodeRecoveries#resumeRetention}. */
  public List<String> pausedRetention() {
    return vnodes.stream().flatMap(vnode -> vnode.pausedRetention().stream()).sorted().toList();
  }

  /** Records beyond sealed ends that may have been acknowledged, in the vnodes that answered. */
  public List<OrphanedTail> orphanedTails() {
    return vnodes.stream().flatMap(vnode -> vnode.orphanedTails().stream()).toList();
  }

  private boolean isFullyReplicated(VnodeStatus vnode) {
    return vnode.votersCaughtUp()
        && (root == null || vnode.epoch() >= root.epoch())
        && hasAllReplicas(vnode.leader().vnode());
  }

  /** As with a segment's copies, a replica that is surplus in its zone does not count. */
  private boolean hasAllReplicas(VnodeId group) {
    ClusterMap map = view.map();
    List<DiskId> replicas = map.replicasOf(group);
    return map.zoneRule()
        .select(replicas.stream().filter(map::isServing), replicas.size())
        .equals(replicas);
  }
}
