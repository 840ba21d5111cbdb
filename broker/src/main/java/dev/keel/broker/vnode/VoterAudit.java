package dev.keel.broker.vnode;

import dev.keel.broker.raft.RaftHost;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Compares the log of each vnode that is led here with the map. They disagree only if a late
 * rollback has taken back a replica's move. Then that move is undone if it is unfinished, and
 * otherwise the root is told.
 */
final class VoterAudit {
  static final Duration PERIOD = Duration.ofSeconds(2);

  private final ControlContext context;
  private final RaftHost raft;

  VoterAudit(ControlContext context, RaftHost raft) {
    this.context = context;
    this.raft = raft;
  }

  void run(Set<VnodeId> led) {
    led.forEach(vnode -> context.view().get().map().ring().find(vnode).ifPresent(this::audit));
  }

  private void audit(Vnode vnode) {
    ClusterMap map = context.view().get().map();
    ReplicaSet set = vnode.replicaSet();
    if (set.move() != null) {
      return;
    }
    raft.cancelMoveUpTo(vnode.id(), map.epoch());
    List<ReplicaIncarnation> voters = raft.votersAsOf(vnode.id(), map.epoch());
    if (!voters.isEmpty() && !Set.copyOf(voters).equals(Set.copyOf(set.replicas()))) {
      var report = new Request.ReportVoters(vnode.id(), set.epoch(), voters);
      // A deposed leader's log may just be old.
      raft.checkVoters(
          vnode.id(),
          Callback.of(
              confirmed -> context.router().call(VnodeId.ROOT, report, PERIOD, Callback.ignore()),
              deposed -> {}));
    }
  }
}
