package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A restore would take the move of a vnode's replica out of the map, but the root waits. */
class MoveTakenBackTest {
  private record Parts(List<SimBroker> witnesses, SimBroker restored) {}

  private final SimCluster cluster = new SimCluster(new World(1), 5, 1, StorageSettings.TINY);

  @Test
  void aVnodeWhoseLogHasTheMoveGetsThreeReplicasAgain() {
    takeBackAMove().witnesses().forEach(SimBroker::start);
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(cluster.awaitStatus(ClusterStatus::isServing).underReplicated())
        .as("under-replicated")
        .isZero();
  }

  @Test
  void theStatusNamesAWitnessThatNeverReturnsAndGivingItUpEndsTheWait() {
    List<SimBroker> witnesses = takeBackAMove().witnesses();
    witnesses.getFirst().start();
    cluster.runFor(Duration.ofMinutes(1));
    var view = cluster.await(cluster.admin().clusterStatus()).view();
    assertThat(view.awaitedDisks().stream().flatMap(disk -> view.nameOf(disk).stream()))
        .containsExactly(witnesses.getLast().id());

    cluster.giveUp(witnesses.getLast());
    cluster.runFor(Duration.ofMinutes(1));

    ClusterStatus status = cluster.await(cluster.admin().clusterStatus());
    assertThat(status.isServing()).as("served").isTrue();
    assertThat(status.underReplicated()).isZero();
    assertThat(cluster.await(cluster.admin().listTopics())).containsExactly("arrivals");
  }

  /** The cluster had shrunk to three brokers, so the two that are emptied are a majority. */
  @Test
  void itCanBeRecoveredIfTheRestoredDiskIsLostAsWell() {
    Parts parts = takeBackAMove();
    List<SimBroker> witnesses = parts.witnesses();
    witnesses.getFirst().start();
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(cluster.await(cluster.admin().clusterStatus()).isServing()).isFalse();

    Stream.of(witnesses.getLast(), parts.restored())
        .forEach(
            broker -> {
              broker.machine().wipe();
              broker.start();
            });
    cluster.runFor(Duration.ofSeconds(20));
    cluster.await(cluster.admin().recoverRoot(true));
    VnodeId vnode =
        cluster
            .awaitStatus(status -> !status.view().vnodesWithoutMajority().isEmpty())
            .view()
            .vnodesWithoutMajority()
            .getFirst();
    cluster.runFor(Duration.ofSeconds(20));
    var recoveries = cluster.admin().vnodeRecoveries();
    cluster.await(recoveries.carryOut(cluster.await(recoveries.plan(vnode))));
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(cluster.awaitStatus(ClusterStatus::isServing).underReplicated()).isZero();
    assertThat(cluster.await(cluster.admin().listTopics())).hasSize(1);
  }

  /** Afterwards the witnesses are down. */
  private Parts takeBackAMove() {
    cluster.createTopic("arrivals");
    List<SimBroker> ofVnode =
        cluster.leaderFor("arrivals").savedMap().ring().vnodes().getFirst().replicas().stream()
            .map(cluster::withDisk)
            .toList();
    List<SimBroker> others =
        cluster.brokers().stream().filter(broker -> !ofVnode.contains(broker)).toList();
    List<SimBroker> witnesses = ofVnode.subList(0, 2);
    List<SimBroker> bystanders = List.of(ofVnode.getLast(), others.getFirst());
    SimBroker restored = others.getLast();
    bystanders.forEach(broker -> broker.machine().kill());
    cluster.runFor(Duration.ofSeconds(2));
    Drive.Copy backup = restored.machine().drive().copy();
    cluster.runFor(SimBroker.LOST_AFTER.multipliedBy(3));

    witnesses.forEach(broker -> broker.machine().kill());
    restored.machine().drive().restore(backup);
    restored.start();
    bystanders.forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(5));
    return new Parts(witnesses, restored);
  }
}
