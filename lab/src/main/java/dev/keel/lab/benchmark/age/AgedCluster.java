package dev.keel.lab.benchmark.age;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.raft.log.RaftLogWriter;
import dev.keel.broker.raft.log.SeededRaftLog;
import dev.keel.broker.raft.node.EntryApplier;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.real.HostObserver;
import dev.keel.storage.RaftLogStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The directories of three brokers that replicate one {@link AgedVnodeState}. The vnode's preferred
 * leader is the broker that is measured, and only its disk has the {@link AgePlan}'s files.
 */
record AgedCluster(AgePlan plan, Path directory, List<Address> addresses, int measured) {
  static final int BROKERS = 3;

  /** Later than any term of the new cluster. */
  private static final Term SEED_TERM = new Term(100);

  /** Initializes a cluster, stops it, and ages its disks. */
  static AgedCluster create(AgePlan plan, Path directory, List<Address> addresses) {
    ClusterMap map = initialize(directory, addresses);
    VnodeId vnode = map.ring().vnodes().getFirst().id();
    ReplicaSet replicaSet = requireNonNull(map.replicaSets().get(vnode));
    List<DiskId> disks = replicaSet.disks();
    List<Bytes> snapshot = new AgedVnodeState(plan, disks, System.currentTimeMillis()).snapshot();
    int measured = 0;
    for (int index = 0; index < BROKERS; index++) {
      DiskId disk = map.brokerNamed(EmbeddedBroker.idOf(index)).orElseThrow().disk();
      boolean leads = disk.equals(disks.getFirst());
      measured = leads ? index : measured;
      DiskFiller.fill(
          directoryOf(directory, index),
          raftLogs -> Map.of(vnode, seed(raftLogs, vnode, replicaSet, disk, snapshot)),
          leads ? Optional.of(plan) : Optional.empty());
    }
    return new AgedCluster(plan, directory, addresses, measured);
  }

  Path directoryOf(int index) {
    return directoryOf(directory, index);
  }

  String servers() {
    return servers(addresses);
  }

  private static List<Bytes> seed(
      RaftLogStore raftLogs,
      VnodeId vnode,
      ReplicaSet replicaSet,
      DiskId disk,
      List<Bytes> snapshot) {
    return new RaftLogWriter(raftLogs, vnode, replicaSet.incarnationOf(disk).orElseThrow())
        .replace(
            SeededRaftLog.of(
                replicaSet, SEED_TERM, SEED_TERM, List.of(), EntryApplier.firstSnapshot(snapshot)));
  }

  private static ClusterMap initialize(Path directory, List<Address> addresses) {
    List<EmbeddedBroker> brokers =
        IntStream.range(0, BROKERS)
            .mapToObj(
                index ->
                    EmbeddedBroker.start(
                        index, addresses, directoryOf(directory, index), HostObserver.NONE))
            .toList();
    try (InternalClient client = InternalClient.connect(servers(addresses))) {
      ClusterAdmin admin = client.clusterAdmin();
      AgeRun.await(
          "the cluster was initialized",
          () -> admin.initCluster(BROKERS, 1, ClusterMap.DEFAULT_MAX_RECORD_BYTES),
          view -> true);
      return AgeRun.await("the new cluster served", admin::clusterStatus, AgedCluster::isWhole)
          .view()
          .map();
    } finally {
      brokers.forEach(EmbeddedBroker::close);
    }
  }

  static boolean isWhole(ClusterStatus status) {
    return status.isServing() && status.underReplicated() == 0;
  }

  private static Path directoryOf(Path directory, int index) {
    return directory.resolve(EmbeddedBroker.idOf(index).toString());
  }

  private static String servers(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }
}
