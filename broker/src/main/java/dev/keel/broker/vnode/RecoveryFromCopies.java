package dev.keel.broker.vnode;

import dev.keel.broker.raft.RaftHost;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;

/** Recovers a vnode from its survivor's log and from the copies of its topics' segments. */
public final class RecoveryFromCopies implements VnodeRecoverer {
  /** The survivor's part. A split that was ordered since has yet to be made, so its arc counts. */
  @Override
  public void begin(ControlContext context, RaftHost raft, VnodeId id, ReplicaSet replicaSet) {
    Ring ring = context.router().ring();
    Vnode vnode = ring.find(id).orElseThrow();
    Vnode upperEnd =
        ring.pendingChildren().stream()
            .filter(child -> id.equals(child.parent()))
            .findFirst()
            .orElse(vnode);
    raft.recover(
        id,
        replicaSet,
        Codec.of(VnodeCommand.class),
        new VnodeState(context.metadata(), () -> {}),
        new VnodeCommand.BeginRecovery(vnode.fence().floor(), ring.lastHashOf(upperEnd)));
  }

  @Override
  public Runnable finish(
      ControlContext context,
      VnodeId id,
      Leadership<VnodeCommand, Done> leadership,
      VnodeState state,
      Runnable onRecovered) {
    var recovery = new VnodeRecovery(context, id, leadership, state, onRecovered);
    return recovery::resign;
  }
}
