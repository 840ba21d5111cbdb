package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.simulator.testing.ExpectedToFail;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A late rollback takes the move of a vnode's replica out of the map. */
class MoveTakenBackTest {
  private final SimCluster cluster = new SimCluster(new World(1), 5, 1, StorageSettings.TINY);

  @Test
  void aVnodeWhoseLogHasTheMoveGetsThreeReplicasAgain() {
    takeBackAMove().forEach(SimBroker::start);
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(cluster.awaitStatus(ClusterStatus::isServing).underReplicated())
        .as("under-replicated")
        .isZero();
  }

  @Test
  @ExpectedToFail(bug = 248, with = "served, or recoverable")
  void itIsServedOrCanBeRecoveredThoughOneWitnessNeverReturns() {
    takeBackAMove().getFirst().start();
    cluster.runFor(Duration.ofMinutes(1));

    ClusterStatus status = cluster.await(cluster.admin().clusterStatus());
    assertThat(status.isServing() || !status.view().vnodesWithoutMajority().isEmpty())
        .as("served, or recoverable")
        .isTrue();
  }

  /** Returns the witnesses, which are down. */
  private List<SimBroker> takeBackAMove() {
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
    return witnesses;
  }
}
