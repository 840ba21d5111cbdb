package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No majority can do without a slow disk, but each fsync ends. */
class SlowDisksEverywhereTest {
  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);

  @Test
  void aRestartedClusterTakesARecordWithFsyncsOfATenthOfASecond() {
    restartAndPublish(Duration.ofMillis(100));
  }

  @Test
  void andWithFsyncsOfASecond() {
    restartAndPublish(Duration.ofSeconds(1));
  }

  @ParameterizedTest(name = "slow broker {0}")
  @ValueSource(ints = {0, 1, 2})
  void oneSlowDiskServesWhileAnotherBrokerIsDown(int slow) {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    Drive drive = cluster.brokers().get(slow).machine().drive();
    drive.setUsualFlush(Duration.ofMillis(500), Duration.ofSeconds(1));
    cluster.brokers().get((slow + 1) % 3).machine().kill();

    cluster.publish("arrivals", "a2");

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2");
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
