package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.testing.ExpectedToFail;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Every disk is slow, but each fsync ends, and no broker is down. */
class SlowDisksEverywhereTest {
  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);

  @Test
  void aRestartedClusterTakesARecordWithFsyncsOfATenthOfASecond() {
    restartAndPublish(Duration.ofMillis(100));
  }

  @Test
  @ExpectedToFail(bug = 213, with = "No leader answered in time")
  void andWithFsyncsOfASecond() {
    restartAndPublish(Duration.ofSeconds(1));
  }

  private void restartAndPublish(Duration flush) {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    for (SimBroker broker : cluster.brokers()) {
      broker.machine().drive().setUsualFlush(flush.dividedBy(2), flush);
      broker.restart();
    }

    cluster.publish("arrivals", "a2");

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2");
  }
}
