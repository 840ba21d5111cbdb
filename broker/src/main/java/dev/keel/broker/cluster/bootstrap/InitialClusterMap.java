package dev.keel.broker.cluster.bootstrap;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Builds a new cluster's first map: vnodes with equal arcs of the hash ring, and replicas and
 * leaders spread evenly over the brokers.
 */
public final class InitialClusterMap {
  public static final int REPLICAS = 3;

  private InitialClusterMap() {}

  public static ClusterMap of(ClusterId id, List<Broker> brokers, int vnodes, int maxRecordBytes) {
    check(brokers.size() >= REPLICAS, "a cluster has enough brokers for a vnode's replicas");
    List<Broker> roster =
        brokers.stream().sorted(Comparator.comparing(broker -> broker.id().value())).toList();
    List<DiskId> disks = roster.stream().map(Broker::disk).toList();
    long arc = Long.divideUnsigned(-1L, vnodes) + 1;
    List<Vnode> ring =
        IntStream.range(0, vnodes)
            .mapToObj(
                i ->
                    new Vnode(
                        new VnodeId(i + 1),
                        Long.MIN_VALUE + i * arc,
                        ReplicaSet.initial(roundRobin(i, disks))))
            .toList();
    int rootSize = ClusterMap.rootReplicasAmong(disks.size());
    List<DiskId> root = disks.reversed().stream().limit(rootSize).toList();
    return new ClusterMap(
        id, 1, maxRecordBytes, roster, ReplicaSet.initial(root), new Ring(ring), List.of());
  }

  /**
   * Assigns replicas round-robin, three consecutive brokers to a vnode, so that a broker shares
   * vnodes with four others at most. Where three divides the number of brokers, the same ones would
   * be the preferred leaders in every lap, so each lap starts one further on. The other two
   * alternate as second choice, so that a dead broker's leaderships do not all fall to one.
   */
  private static List<DiskId> roundRobin(int vnode, List<DiskId> disks) {
    int assigned = vnode * REPLICAS;
    int first = assigned + (disks.size() % REPLICAS == 0 ? assigned / disks.size() : 0);
    int turn = vnode / disks.size() % 2;
    return IntStream.of(first, first + 1 + turn, first + 2 - turn)
        .mapToObj(index -> disks.get(index % disks.size()))
        .toList();
  }
}
