package dev.keel.client.admin;

import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.VnodeStatus;
import java.util.List;

/**
 * The cluster at a glance.
 *
 * @param vnodes those whose leaders answered; the map says how many there should be
 */
public record ClusterStatus(ClusterView view, List<VnodeStatus> vnodes) {
  /** Whether every vnode has a leader that answers. */
  public boolean isServing() {
    return vnodes.size() == view.map().ring().vnodes().size();
  }

  /** How many segments and vnodes have fewer than all their replicas up and whole. */
  public int underReplicated() {
    long shortVnodes =
        view.map().ring().vnodes().stream()
            .filter(vnode -> !vnode.replicas().stream().allMatch(view::isUp))
            .count();
    return (int) shortVnodes + vnodes.stream().mapToInt(VnodeStatus::underReplicated).sum();
  }
}
