package dev.keel.lab.cluster.simulation;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.VnodeRecoveries;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.simulation.faults.RunLog;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.VnodeRecoveryPlan;
import java.util.List;
import java.util.Map;

/** Follows the operator's procedures for Raft groups that have lost their majorities for good. */
final class RaftRecovery {
  enum Recovered {
    ROOT,
    VNODE
  }

  private final SimCluster cluster;
  private final ClusterAdmin admin;
  private final RunLog runLog;

  RaftRecovery(SimCluster cluster, RunLog runLog) {
    this.cluster = cluster;
    this.admin = cluster.admin();
    this.runLog = runLog;
  }

  static List<VnodeId> groupsWithoutMajority(ClusterMap map, List<DiskId> lost) {
    return map.replicaSets().entrySet().stream()
        .filter(group -> !outlives(group.getValue(), lost))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean outlives(ReplicaSet replicaSet, List<DiskId> lost) {
    return 2 * replicaSet.disks().stream().filter(lost::contains).count()
        < replicaSet.disks().size();
  }

  /** The root comes first, since only it can admit the brokers that the vnodes need. */
  void recover(List<VnodeId> groups, List<SimBroker> lost) {
    cluster.runFor(SimBroker.LOST_AFTER);
    if (groups.contains(VnodeId.ROOT)) {
      runLog.note("recover the root");
      runLog.count("recoveries", Recovered.ROOT, 1);
      cluster.await(admin.recoverRoot(true));
    }
    replace(lost);
    VnodeRecoveries recoveries = admin.vnodeRecoveries();
    for (VnodeId vnode : groups.stream().filter(group -> !group.equals(VnodeId.ROOT)).toList()) {
      runLog.note("recover " + vnode);
      runLog.count("recoveries", Recovered.VNODE, 1);
      VnodeRecoveryPlan plan = cluster.awaitAnswer(() -> recoveries.plan(vnode), any -> true);
      cluster.await(recoveries.carryOut(plan));
    }
  }

  private void replace(List<SimBroker> lost) {
    cluster.keepASeedAmong(
        cluster.await(admin.freshView()).map().serving().stream()
            .map(broker -> cluster.withDisk(broker.disk()))
            .filter(broker -> !lost.contains(broker))
            .toList());
    List<BrokerId> newcomers =
        lost.stream().map(broker -> cluster.addBroker(broker.zone()).id()).toList();
    cluster.awaitAnswer(
        admin::freshView,
        view -> newcomers.stream().allMatch(id -> view.map().brokerNamed(id).isPresent()));
  }
}
