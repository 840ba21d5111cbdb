package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Zone;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import org.junit.jupiter.api.Test;

/** Four brokers in two zones get a third zone. */
class NewZoneStatusTest {
  private final SimCluster cluster =
      new SimCluster(new World(1), 4, 4, 2, 32, StorageSettings.SMALL);

  @Test
  void aZoneMayBeLostAsSoonAsNothingIsUnderReplicated() {
    cluster.addBroker(new Zone("third"));
    cluster.addBroker(new Zone("third"));

    ClusterMap map =
        cluster
            .awaitStatus(
                status -> status.view().map().roster().size() == 6 && status.underReplicated() == 0)
            .view()
            .map();

    assertThat(map.ring().vnodes())
        .allMatch(vnode -> map.zoneRule().countSpread(vnode.replicas().stream()) == 3);
    cluster.zoneOf(cluster.brokers().getFirst()).forEach(broker -> broker.machine().cutPower());
    cluster.awaitStatus(status -> status.isServing() && status.root() != null);
  }
}
