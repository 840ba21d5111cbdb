package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ClientRequestCounter;
import dev.keel.lab.cluster.scenario.fixture.ManyStreamsLoad;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** It gets its leaderships only once it has replicas again, long after it has started. */
class ReturnOfALostBrokerTest {
  private final SimCluster cluster = new SimCluster(new World(1), 4, 16, StorageSettings.DEFAULT);
  private final ClientRequestCounter counter = new ClientRequestCounter(cluster);
  private final ManyStreamsLoad load = new ManyStreamsLoad(cluster, 20);
  private final SimBroker lost = cluster.brokers().getFirst();

  @Test
  void thoseLateTransfersHoldNoDeliveryOrCommitUpForASecond() {
    load.sendAt(2);
    lost.machine().kill();
    cluster.runFor(SimBroker.LOST_AFTER.plusSeconds(20));
    load.takeLongestWait();

    lost.start();
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(load.groups().stream().map(counter::lastToAnswer)).contains(lost.machine().name());
    assertThat(load.takeLongestWait()).isLessThan(Duration.ofSeconds(1));
    load.finish();
  }
}
