package dev.keel.broker.vnode;

import dev.keel.broker.raft.RaftHost;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;

/** What a {@link VnodeHost} calls for a vnode whose recovery an operator has ordered. */
public interface VnodeRecoverer {
  /** Prepares the survivor's Raft log, before its replica starts. */
  void begin(ControlContext context, RaftHost raft, VnodeId id, ReplicaSet replicaSet);

  /**
   * Rebuilds the vnode's state, for one term of its leader.
   *
   * @return what to run when that leader resigns
   */
  Runnable finish(
      ControlContext context,
      VnodeId id,
      Leadership<VnodeCommand, Done> leadership,
      VnodeState state,
      Runnable onRecovered);
}
