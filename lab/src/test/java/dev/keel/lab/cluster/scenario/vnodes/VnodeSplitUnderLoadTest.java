package dev.keel.lab.cluster.scenario.vnodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ManyStreamsLoad;
import dev.keel.lab.cluster.simulation.faults.VnodeSplitStep;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.VnodeStatus;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Vnodes are split while every topic and group is in use, with a fault at each step. */
class VnodeSplitUnderLoadTest {
  private static final Duration LONGEST_STALL = Duration.ofSeconds(2);

  private final SimCluster cluster = new SimCluster(new World(1), 5, 2, StorageSettings.DEFAULT);
  private final ManyStreamsLoad load = new ManyStreamsLoad(cluster, 12);

  @BeforeEach
  void startTraffic() {
    load.sendAt(5);
    cluster.runFor(Duration.ofSeconds(3));
    load.takeLongestWait();
  }

  @Test
  void doublingThreeTimesStallsNobody() {
    for (int vnodes = 4; vnodes <= 16; vnodes *= 2) {
      assertThat(cluster.await(cluster.admin().splitAllVnodes())).isEqualTo(vnodes);
    }

    finish(16);
    assertThat(load.takeLongestWait()).isLessThan(LONGEST_STALL);
  }

  @ParameterizedTest
  @EnumSource
  void theBrokerThatTakesAStepLosesPower(VnodeSplitStep step) {
    var split = cluster.admin().splitAllVnodes();
    SimBroker victim = awaitSenderOf(step);

    victim.machine().cutPower();

    cluster.await(split);
    cluster.runFor(Duration.ofSeconds(3));
    victim.start();
    finish(4);
    assertThat(load.takeLongestWait()).isLessThan(LONGEST_STALL);
  }

  @ParameterizedTest
  @EnumSource
  void everyBrokerLosesPowerAtAStep(VnodeSplitStep step) {
    var split = cluster.admin().splitAllVnodes();
    awaitSenderOf(step);

    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    cluster.runFor(Duration.ofMillis(100));
    cluster.brokers().forEach(SimBroker::start);

    cluster.await(split);
    finish(4);
  }

  @Test
  void aReplicaThatMissedTwoSplitsCatchesUpAndMakesAMajority() {
    List<DiskId> replicas =
        cluster.await(cluster.admin().view()).map().ring().vnodes().getFirst().replicas();
    SimBroker absent = cluster.withDisk(replicas.getLast());
    SimBroker leader = cluster.withDisk(replicas.getFirst());
    absent.machine().kill();
    cluster.await(cluster.admin().splitAllVnodes());
    cluster.await(cluster.admin().splitAllVnodes());

    absent.start();
    cluster.runFor(Duration.ofSeconds(1));
    leader.machine().kill();

    load.finish();
    assertThat(cluster.awaitStatus(ClusterStatus::isServing).vnodes()).hasSize(8);
  }

  @Test
  void aSplitWaitsForAMoveOfTheVnodesReplicas() {
    cluster.await(cluster.admin().splitAllVnodes());
    cluster.addBroker();
    cluster.addBroker();
    cluster.awaitAnswer(
        cluster.admin()::freshView,
        view ->
            view.map().ring().vnodes().stream()
                .anyMatch(vnode -> vnode.replicaSet().move() != null));

    cluster.await(cluster.admin().splitAllVnodes());

    finish(8);
    assertThat(load.takeLongestWait()).isLessThan(LONGEST_STALL);
  }

  private SimBroker awaitSenderOf(VnodeSplitStep step) {
    var detector = new VnodeSplitStep.Detector();
    var sender = new CompletableFuture<String>();
    cluster
        .world()
        .tap(
            sent -> {
              if (!sender.isDone()
                  && detector.stepOf(Frame.CODEC.decode(sent.frame())).equals(Optional.of(step))) {
                sent.onArrival(() -> sender.complete(sent.from()));
              }
            });
    String name = cluster.await(sender);
    return cluster.brokers().stream()
        .filter(broker -> broker.machine().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private void finish(int vnodes) {
    cluster.runFor(Duration.ofSeconds(2));
    load.finish();
    ClusterStatus status = cluster.awaitStatus(now -> now.underReplicated() == 0);
    assertThat(status.vnodes()).hasSize(vnodes);
    assertThat(status.vnodes().stream().mapToInt(VnodeStatus::topics).sum()).isEqualTo(12);
    assertThat(cluster.await(cluster.admin().listGroups()))
        .containsExactlyInAnyOrderElementsOf(load.groups());
  }
}
