package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ClientRequestCounter;
import dev.keel.lab.cluster.scenario.fixture.ManyStreamsLoad;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What clients notice when a dead broker is taken for lost. */
class LostBrokerTest {
  private final SimCluster cluster = new SimCluster(new World(1), 4, 16, StorageSettings.DEFAULT);
  private final ClientRequestCounter clientRequestCounter = new ClientRequestCounter(cluster);
  private final ManyStreamsLoad manyStreamsLoad = new ManyStreamsLoad(cluster, 200);
  private final SimBroker lost = cluster.brokers().getFirst();

  @Test
  void nobodyLooksForASegmentWhileAllThatItHeldIsRebuilt() {
    manyStreamsLoad.sendAt(1);
    lost.machine().kill();
    cluster.runFor(SimBroker.LOST_AFTER.minusSeconds(2));
    clientRequestCounter.startAfresh();

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(clientRequestCounter.byKind()).doesNotContainKeys("Locate", "MOVED", "stream MOVED");
    assertThat(cluster.await(cluster.admin().clusterStatus()).underReplicated()).isZero();
    manyStreamsLoad.finish();
  }
}
