package dev.keel.broker.cluster.bootstrap;

import static dev.keel.protocol.Invariant.check;
import static dev.keel.protocol.cluster.ZoneRule.REPLICAS;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Copysets;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.ZoneRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Builds a new cluster's first map: vnodes with equal arcs of the hash ring, and replicas and
 * leaders spread evenly over the brokers.
 */
public final class InitialClusterMap {

  private InitialClusterMap() {}

  public static ClusterMap of(ClusterId id, List<Broker> brokers, int vnodes, int maxRecordBytes) {
    check(brokers.size() >= REPLICAS, "a cluster has enough brokers for a vnode's replicas");
    List<Broker> roster =
        brokers.stream().sorted(Comparator.comparing(broker -> broker.id().value())).toList();
    Copysets copysets = new Copysets(roster);
    List<List<DiskId>> replicaSets = new ArrayList<>();
    IntStream.range(0, vnodes).forEach(i -> replicaSets.add(roundRobin(i, copysets)));
    spreadLeadersOverZones(
        replicaSets.subList(vnodes - vnodes % roster.size(), vnodes), new ZoneRule(roster));
    long arc = Long.divideUnsigned(-1L, vnodes) + 1;
    List<Vnode> ring =
        IntStream.range(0, vnodes)
            .mapToObj(
                i ->
                    new Vnode(
                        new VnodeId(i + 1),
                        Long.MIN_VALUE + i * arc,
                        ReplicaSet.initial(replicaSets.get(i)),
                        null))
            .toList();
    List<DiskId> root = new ZoneRule(roster).selectRoot(copysets.circle().reversed());

    return new ClusterMap(
        id,
        1,
        maxRecordBytes,
        roster,
        ReplicaSet.initial(root),
        new Ring(ring),
        List.of(),
        roster.stream().mapToInt(broker -> broker.featureLevels().highest()).min().orElseThrow(),
        Map.of(),
        List.of(),
        List.of(),
        List.of());
  }

  /**
   * Assigns replicas round-robin, one copyset to a vnode, so that a broker shares vnodes with four
   * others at most. Where three divides the number of brokers, the same ones would be the preferred
   * leaders in every lap, so each lap starts one further on. The other two alternate as second
   * choice, so that a dead broker's leaderships do not all fall to one.
   */
  private static List<DiskId> roundRobin(int vnode, Copysets copysets) {
    List<DiskId> disks = copysets.circle();
    int assigned = vnode * REPLICAS;
    int first = assigned + (disks.size() % REPLICAS == 0 ? assigned / disks.size() : 0);
    int turn = vnode / disks.size() % 2;
    List<DiskId> copyset = copysets.containing(disks.get(first % disks.size())).getFirst();
    return List.of(copyset.getFirst(), copyset.get(1 + turn), copyset.get(2 - turn));
  }

  /**
   * Round-robin gives leaderships to every third broker, and with three zones those share a zone.
   * That evens out once every broker has had one. So among the vnodes that are left over, a
   * leadership goes to a replica in a zone with two fewer, if that replica leads none of them.
   */
  private static void spreadLeadersOverZones(List<List<DiskId>> leftOver, ZoneRule zones) {
    List<DiskId> leaders = new ArrayList<>(leftOver.stream().map(List::getFirst).toList());
    boolean moved;
    do {
      moved = false;
      for (int i = 0; i < leftOver.size(); i++) {
        List<DiskId> replicas = new ArrayList<>(leftOver.get(i));
        DiskId best =
            replicas.stream()
                .filter(disk -> !leaders.contains(disk))
                .min(Comparator.comparingInt(disk -> zones.inZoneOf(disk, leaders)))
                .orElse(replicas.getFirst());
        if (zones.inZoneOf(best, leaders) + 2 <= zones.inZoneOf(replicas.getFirst(), leaders)) {
          Collections.swap(replicas, 0, replicas.indexOf(best));
          leftOver.set(i, replicas);
          leaders.set(i, best);
          moved = true;
        }
      }
    } while (moved);
  }
}
