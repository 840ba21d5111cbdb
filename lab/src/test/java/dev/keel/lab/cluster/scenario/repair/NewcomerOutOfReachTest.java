package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A vnode's replica is lost, and its leader cannot reach the broker that is to replace it. */
class NewcomerOutOfReachTest {
  private final SimCluster cluster = new SimCluster(new World(1), 12, 1, StorageSettings.SMALL);

  @Test
  void anotherBrokerIsChosen() {
    ClusterMap map = cluster.awaitStatus(status -> status.underReplicated() == 0).view().map();
    List<DiskId> replicas = map.ring().vnodes().getFirst().replicas();
    SimBroker leader = cluster.withDisk(replicas.getFirst());
    DiskId firstChoice =
        map.roster().stream()
            .map(Broker::disk)
            .filter(disk -> !replicas.contains(disk))
            .findFirst()
            .orElseThrow();
    cluster
        .world()
        .partition(List.of(leader.machine()), List.of(cluster.withDisk(firstChoice).machine()));

    cluster.withDisk(replicas.getLast()).machine().cutPower();

    cluster.awaitAnswer(
        cluster.admin()::freshView,
        view -> replicaSetIn(view).incarnationOf(firstChoice).isPresent());
    cluster.runFor(Duration.ofMinutes(3));
    ReplicaSet repaired = replicaSetIn(cluster.await(cluster.admin().freshView()));
    assertThat(repaired.move()).isNull();
    assertThat(repaired.disks()).doesNotContain(replicas.getLast(), firstChoice);
  }

  private static ReplicaSet replicaSetIn(ClusterView view) {
    return view.map().ring().vnodes().getFirst().replicaSet();
  }
}
