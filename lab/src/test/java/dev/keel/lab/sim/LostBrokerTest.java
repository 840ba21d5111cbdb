package dev.keel.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What clients notice when a dead broker is taken for lost. */
class LostBrokerTest {
  private final SimCluster cluster = new SimCluster(new World(1), 4, 16, StorageSettings.DEFAULT);
  private final Fuss fuss = new Fuss(cluster);
  private final Crowd crowd = new Crowd(cluster, 200);
  private final SimBroker lost = cluster.brokers().getFirst();

  @Test
  void nobodyLooksForASegmentWhileAllThatItHeldIsRebuilt() {
    crowd.sendAt(1);
    lost.machine().kill();
    cluster.runFor(SimBroker.LOST_AFTER.minusSeconds(2));
    fuss.startAfresh();

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(fuss.byKind()).doesNotContainKeys("Locate", "MOVED", "stream MOVED");
    assertThat(cluster.await(cluster.admin().clusterStatus()).underReplicated()).isZero();
    crowd.finish();
  }
}
