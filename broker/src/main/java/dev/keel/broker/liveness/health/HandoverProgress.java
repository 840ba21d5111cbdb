package dev.keel.broker.liveness.health;

import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;

/** Whether a stopping broker still leads a vnode, and whether any peer can take over its work. */
record HandoverProgress(DiskId self, ClusterView view) {
  /** True until a successor is known, and not merely until this broker has stepped down. */
  boolean leadsAnything() {
    return view.leaders().stream().anyMatch(hint -> hint.leader().equals(self));
  }

  /** False when the whole cluster is stopping, or this broker is cut off from it. */
  boolean canBeTakenOver() {
    return !view.inMinority()
        && view.liveness().values().stream()
            .anyMatch(
                other -> !other.disk().equals(self) && other.up() && !other.condition().stopping());
  }
}
