package dev.keel.lab.cluster.scenario.repair;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.BillingMember;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.wire.VnodeStatus;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lost brokers' vnode replicas are rebuilt, and shares even out, with no operator. */
class VnodeRepairTest {
  private static final String TOPIC = "arrivals";
  private static final String GROUP = "billing";

  /** A topic that is fed and billed throughout a story. */
  private static final class Trade {
    final SimCluster cluster;
    final KeyedLoad feeds;
    final BillingMember.BilledRecords billedRecords = new BillingMember.BilledRecords();

    Trade(SimCluster cluster) {
      this.cluster = cluster;
      cluster.createTopic(TOPIC);
      feeds = KeyedLoad.trickle(cluster, TOPIC).at(20);
      new BillingMember(cluster, GROUP, List.of(TOPIC), billedRecords);
      cluster.runFor(Duration.ofSeconds(1));
    }

    void audit() {
      feeds.audit();
      cluster.runUntil(() -> billedRecords.settled() == feeds.total());
      billedRecords.assertBalanced(cluster.read(TOPIC, Start.EARLIEST).records());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everyBrokerIsWipedInTurnAndNothingIsLost(long seed) {
    SimCluster cluster = new SimCluster(seed);
    Trade trade = new Trade(cluster);
    List<DiskId> initialVoters = map(cluster).root().disks();

    for (SimBroker broker : cluster.brokers()) {
      broker.machine().wipe();
      broker.start();
      awaitRepair(cluster);
    }

    assertThat(hosts(map(cluster))).doesNotContainAnyElementsOf(initialVoters).hasSize(3);
    trade.audit();
  }

  @Test
  void aBrokerThatStaysDownIsRebuiltElsewhereAndDroppedAndMayJoinAgain() {
    SimCluster cluster = new SimCluster(1, 4, StorageSettings.TINY);
    Trade trade = new Trade(cluster);
    SimBroker gone = cluster.coordinatorOf(GROUP);
    DiskId disk = diskOf(cluster, gone);

    gone.machine().cutPower();
    cluster.runFor(SimBroker.LOST_AFTER);
    assertThat(map(cluster).isServing(disk)).isTrue();
    awaitRepair(cluster);
    assertThat(hosts(map(cluster))).doesNotContain(disk);
    cluster.awaitStatus(status -> status.view().map().broker(disk).isEmpty());

    gone.start();
    awaitEven(cluster, 4);
    assertThat(hosts(map(cluster))).contains(disk);
    trade.audit();
  }

  @Test
  void aBrokerThatIsRebuiltButNotYetDroppedHoldsUpNoStartAfterTheNextLoss() {
    SimCluster cluster = new SimCluster(1, 4, StorageSettings.TINY);
    List<SimBroker> brokers = cluster.brokers();
    brokers.get(0).machine().cutPower();
    cluster.runFor(SimBroker.LOST_AFTER);
    assertThat(awaitRepair(cluster).view().map().roster()).hasSize(4);

    brokers.get(1).machine().cutPower();
    brokers.get(2).restart();

    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
  }

  @Test
  void withNowhereToRebuildALostBrokerStaysAndServesAgainOnItsReturn() {
    SimCluster cluster = new SimCluster(1);
    Trade trade = new Trade(cluster);
    ClusterMap before = map(cluster);
    SimBroker gone = cluster.writerOf(TOPIC);
    DiskId disk = diskOf(cluster, gone);

    gone.machine().kill();
    cluster.runFor(SimBroker.LOST_AFTER.multipliedBy(2));
    assertThat(map(cluster).lost()).containsExactly(disk);

    gone.start();
    awaitRepair(cluster);
    assertThat(map(cluster).lost()).isEmpty();
    assertThat(map(cluster).replicaSets().values()).allMatch(replicaSet -> replicaSet.epoch() == 0);
    assertThat(map(cluster).roster()).isEqualTo(before.roster());
    trade.audit();
  }

  @Test
  void neitherAPauseNorAPowerCutOfAllCondemnsAnybody() {
    SimCluster cluster = new SimCluster(1, 5, StorageSettings.TINY);
    Duration outage = SimBroker.LOST_AFTER.multipliedBy(3);
    ClusterMap before = map(cluster);

    cluster.brokers().forEach(broker -> cluster.pause(broker, outage));
    cluster.runFor(outage.plusSeconds(5));
    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    cluster.runFor(outage);
    for (SimBroker broker : cluster.brokers().reversed()) {
      broker.start();
      cluster.runFor(Duration.ofSeconds(2));
    }

    // Starts without all replicas skip epochs. Even a passing loss would stay among the map's
    // losses.
    ClusterMap after = awaitRepair(cluster).view().map();
    assertThat(after.losses()).isEmpty();
    assertThat(after).isEqualTo(before.inEpoch(after.epoch()));
  }

  @Test
  void aRootInTheMinorityCondemnsNobody() {
    SimCluster cluster = new SimCluster(1, 7, StorageSettings.TINY);
    ClusterMap before = map(cluster);
    List<SimBroker> few = before.root().disks().stream().limit(3).map(cluster::withDisk).toList();

    cluster
        .world()
        .partition(
            few.stream().map(SimBroker::machine).toList(),
            cluster.brokers().stream()
                .filter(broker -> !few.contains(broker))
                .map(SimBroker::machine)
                .toList());
    cluster.runFor(SimBroker.LOST_AFTER.multipliedBy(2));
    cluster.world().heal();

    assertThat(awaitRepair(cluster).view().map()).isEqualTo(before);
  }

  @Test
  void addedBrokersGetTheirShareAndTheRootGrowsToFive() {
    SimCluster cluster = new SimCluster(1);
    Trade trade = new Trade(cluster);

    IntStream.range(0, 3).forEach(i -> cluster.addBroker());
    ClusterMap even = awaitEven(cluster, 6);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(even.root().replicas()).hasSize(5);
    assertThat(map(cluster)).isEqualTo(even);
    trade.audit();
  }

  @Test
  void aRepairGoesElsewhereWhenItsNewcomerDiesToo() {
    SimCluster cluster = new SimCluster(1, 7, StorageSettings.TINY);
    Trade trade = new Trade(cluster);
    VnodeId vnode = map(cluster).ring().ownerOf(GROUP);
    DiskId first = map(cluster).replicasOf(vnode).getLast();

    cluster.withDisk(first).machine().cutPower();
    cluster.runFor(SimBroker.LOST_AFTER);
    // A new client has the latest map, and has it sooner than a status would come.
    ReplicaSet moving =
        cluster.awaitAnswer(
            () ->
                cluster
                    .newClient()
                    .keel()
                    .clusterAdmin()
                    .view()
                    .thenApply(view -> requireNonNull(view.map().replicaSets().get(vnode))),
            replicaSet -> replicaSet.move() != null);
    DiskId second = requireNonNull(moving.move()).in().getFirst();
    cluster.withDisk(second).machine().cutPower();
    awaitRepair(cluster);

    assertThat(hosts(map(cluster))).doesNotContain(first, second);
    trade.audit();
  }

  @Test
  void aClientWithAnOldMapFindsAVnodeWhoseReplicasHaveAllMoved() {
    SimCluster cluster = new SimCluster(1);
    ClusterAdmin sleeper = cluster.newClient().keel().clusterAdmin();
    cluster.createTopic(TOPIC);
    cluster.await(sleeper.listTopics());
    List<DiskId> initialVoters = hosts(map(cluster));

    IntStream.range(0, 9).forEach(i -> cluster.addBroker());
    ClusterMap grown = awaitEven(cluster, 12);

    assertThat(grown.ring().vnodes())
        .anyMatch(vnode -> Collections.disjoint(vnode.replicas(), initialVoters));
    assertThat(cluster.await(sleeper.listTopics())).containsExactly(TOPIC);
  }

  @Test
  void theStatusIsNeverZeroAfterAWipeOfAnyBrokerUntilItIsRepaired() {
    SimCluster cluster = new SimCluster(1, 4, StorageSettings.TINY);
    for (SimBroker broker : cluster.brokers()) {
      DiskId old = diskOf(cluster, broker);
      broker.machine().wipe();
      broker.start();

      awaitRepair(cluster);

      assertThat(hosts(map(cluster))).doesNotContain(old);
      assertThat(map(cluster).isServing(old)).isFalse();
    }
  }

  @Test
  void aReplacementThatDiesUnusedStaysOnTheRosterSoThatSegmentsStillNameThreeDisks() {
    SimCluster cluster = new SimCluster(1);
    SimBroker unlucky = cluster.brokers().getLast();
    DiskId old = diskOf(cluster, unlucky);
    unlucky.machine().wipe();
    unlucky.start();
    cluster.awaitAnswer(
        () -> cluster.newClient().keel().clusterAdmin().view(), view -> !view.map().isServing(old));
    unlucky.machine().kill();
    cluster.runFor(SimBroker.LOST_AFTER.multipliedBy(2));

    assertThat(cluster.createTopic(TOPIC).ranges().getFirst().placement().replicas()).hasSize(3);
    cluster.publish(TOPIC, "a1");
    unlucky.start();
    awaitRepair(cluster);
    cluster.writerOf(TOPIC).machine().wipe();

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void replicasAreRebuiltOnADegradedBrokerIfThereIsNoOther() {
    SimCluster cluster = new SimCluster(new World(1), 3, 16, StorageSettings.TINY);
    Trade trade = new Trade(cluster);
    SimBroker slow = cluster.brokers().getLast();
    DiskId old = diskOf(cluster, slow);

    slow.machine().wipe();
    slow.machine().drive().setUsualFlush(Duration.ofMillis(120), Duration.ofMillis(130));
    slow.start();
    awaitRepair(cluster);

    assertThat(hosts(map(cluster))).doesNotContain(old).hasSize(3);
    trade.audit();
  }

  private static ClusterStatus awaitRepair(SimCluster cluster) {
    return cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  /** Waits until so many brokers serve, with even shares, and each vnode is led by its first. */
  private static ClusterMap awaitEven(SimCluster cluster, int brokers) {
    return cluster
        .awaitStatus(
            status -> {
              ClusterMap map = status.view().map();
              return status.underReplicated() == 0
                  && map.serving().size() == brokers
                  && map.replicaSets().values().stream()
                      .allMatch(replicaSet -> replicaSet.move() == null)
                  && map.root().replicas().size() == (brokers >= 5 ? 5 : 3)
                  && isEven(map, Vnode::replicas)
                  && isEven(map, vnode -> vnode.replicas().subList(0, 1))
                  && status.vnodes().stream()
                      .map(VnodeStatus::leader)
                      .allMatch(
                          hint -> map.replicasOf(hint.vnode()).getFirst().equals(hint.leader()));
            })
        .view()
        .map();
  }

  private static boolean isEven(ClusterMap map, Function<Vnode, List<DiskId>> counted) {
    List<DiskId> all = map.ring().vnodes().stream().map(counted).flatMap(List::stream).toList();
    var shares =
        map.serving().stream()
            .mapToInt(broker -> Collections.frequency(all, broker.disk()))
            .summaryStatistics();
    return shares.getMax() - shares.getMin() <= 1;
  }

  private static ClusterMap map(SimCluster cluster) {
    return cluster.awaitStatus(status -> true).view().map();
  }

  private static List<DiskId> hosts(ClusterMap map) {
    return map.replicaSets().values().stream()
        .flatMap(replicaSet -> replicaSet.disks().stream())
        .distinct()
        .toList();
  }

  private static DiskId diskOf(SimCluster cluster, SimBroker broker) {
    return map(cluster).roster().stream()
        .filter(listed -> listed.id().equals(broker.id()))
        .findFirst()
        .orElseThrow()
        .disk();
  }
}
