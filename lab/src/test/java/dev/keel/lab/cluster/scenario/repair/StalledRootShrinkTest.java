package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A drain orders the root from five replicas to three, just as two of those three are lost. */
class StalledRootShrinkTest {
  private final SimCluster cluster =
      new SimCluster(new World(1), 5, 5, 0, 4, StorageSettings.SMALL);

  @Test
  void theRootIsStillRepaired() {
    List<DiskId> root = map().root().disks();
    List<DiskId> lost = root.subList(1, 3);
    SimBroker drained = cluster.withDisk(root.getLast());

    var unused = cluster.admin().drains().drain(drained.id().toString());
    cluster.awaitAnswer(cluster.admin()::freshView, view -> view.map().isDraining(root.getLast()));
    lost.forEach(disk -> cluster.withDisk(disk).machine().cutPower());
    cluster.runFor(Duration.ofSeconds(10));
    for (int i = 0; i < 3; i++) {
      cluster.addBroker(null);
    }
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(map().root().move()).isNull();
    assertThat(map().root().disks()).hasSize(5).doesNotContainAnyElementsOf(lost);
  }

  private ClusterMap map() {
    return cluster.await(cluster.admin().freshView()).map();
  }
}
