package dev.keel.broker.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.cluster.bootstrap.InitialClusterMap;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.SealSpace;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.Zone;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster map and each broker's liveness, with no real brokers. Each planned move is made at
 * once.
 */
final class PlannerFixture {
  final Set<DiskId> down = new HashSet<>();
  final Set<DiskId> degraded = new HashSet<>();
  final Set<DiskId> full = new HashSet<>();
  ClusterMap map;
  private int brokersEver;

  PlannerFixture(int brokers, int vnodes) {
    this(Collections.nCopies(brokers, null), vnodes);
  }

  /** One broker for each letter, which names its zone. */
  PlannerFixture(String zones, int vnodes) {
    this(zones.chars().mapToObj(letter -> new Zone(Character.toString(letter))).toList(), vnodes);
  }

  private PlannerFixture(List<? extends @Nullable Zone> zones, int vnodes) {
    map =
        InitialClusterMap.of(
            new ClusterId(1), zones.stream().map(this::newBroker).toList(), vnodes, 100);
  }

  DiskId add() {
    return add(null);
  }

  DiskId add(@Nullable Zone zone) {
    Broker broker = newBroker(zone);
    map = map.withRoster(Stream.concat(map.roster().stream(), Stream.of(broker)).toList());
    return broker.disk();
  }

  DiskId disk(int place) {
    return map.roster().get(place).disk();
  }

  void lose(DiskId disk) {
    down.add(disk);
    map =
        map.withRoster(
            map.roster().stream().filter(broker -> !broker.disk().equals(disk)).toList());
  }

  /** Plans once, and gives the moves that are then under way. */
  List<ReplicaMove> plan() {
    map = ReplicaPlanner.plan(map, view(false), (group, disk) -> false).inNextEpoch();
    return map.replicaSets().values().stream()
        .flatMap(replicaSet -> Stream.ofNullable(replicaSet.move()))
        .toList();
  }

  /** Plans until there is nothing left to do, and gives the moves of vnodes that were made. */
  List<ReplicaMove> settle() {
    List<ReplicaMove> made = new ArrayList<>();
    for (int round = 0;
        !ReplicaPlanner.plan(map, view(false), (group, disk) -> false).equals(map);
        round++) {
      plan();
      assertThat(round).as("rounds of planning").isLessThan(1_000);
      map.ring().vnodes().stream()
          .flatMap(vnode -> Stream.ofNullable(vnode.replicaSet().move()))
          .forEach(made::add);
      Map<VnodeId, ReplicaSet> replicaSets = map.replicaSets();
      replicaSets.replaceAll((group, replicaSet) -> replicaSet.moved());
      map = map.withReplicaSets(replicaSets);
    }
    assertThat(map.replicaSets().values())
        .as("at rest")
        .allMatch(replicaSet -> replicaSet.move() == null);
    return made;
  }

  List<Vnode> vnodesOf(DiskId disk) {
    return map.ring().vnodes().stream().filter(vnode -> vnode.replicas().contains(disk)).toList();
  }

  long partners(DiskId disk) {
    return vnodesOf(disk).stream()
        .flatMap(vnode -> vnode.replicas().stream())
        .filter(other -> !other.equals(disk))
        .distinct()
        .count();
  }

  long leads(DiskId disk) {
    return vnodesOf(disk).stream()
        .filter(vnode -> vnode.replicas().getFirst().equals(disk))
        .count();
  }

  /** The gap between the brokers with the most and the least of something. */
  long spreadOf(ToLongFunction<DiskId> measure) {
    var all = map.serving().stream().map(Broker::disk).mapToLong(measure).summaryStatistics();
    return all.getMax() - all.getMin();
  }

  ClusterView view(boolean inMinority) {
    Map<DiskId, BrokerLiveness> liveness = new HashMap<>();
    for (Broker broker : map.roster()) {
      DiskId disk = broker.disk();
      BrokerCondition condition =
          new BrokerCondition(
              false,
              false,
              degraded.contains(disk),
              full.contains(disk),
              false,
              0,
              List.of(),
              false,
              SealSpace.FOR_ALL);
      liveness.put(
          disk,
          new BrokerLiveness(
              disk,
              new Boot(1),
              broker.address(),
              !down.contains(disk),
              null,
              condition,
              false,
              Tenure.FIRST));
    }
    return new ClusterView(map, liveness, List.of(), inMinority, Map.of());
  }

  private Broker newBroker(@Nullable Zone zone) {
    String name = "broker-%04d".formatted(++brokersEver);
    return new Broker(new BrokerId(name), new DiskId(brokersEver), new Address(name, 1), zone);
  }
}
