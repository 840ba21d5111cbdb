package dev.keel.lab.cluster.scenario.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** With the default settings, a quiet topic's metadata does not grow with its age. */
class QuietTopicTest {
  private final SimCluster cluster = new SimCluster(3);
  private final Producer producer = cluster.client().producer();

  @Test
  void aYearOfDailyRecordsSealsNoSegment() {
    cluster.createTopic("arrivals");

    publishEvery(Duration.ofDays(1), 365);

    assertThat(cluster.describe("arrivals").sealedSegments()).isZero();
    assertThat(
            cluster.read("arrivals", Start.EARLIEST).records().getLast().timestampMillis()
                - cluster.world().wallMillis())
        .isGreaterThan(Duration.ofDays(360).toMillis());
  }

  @Test
  void aRangeIsRolledOnceToForgetTheProducersThatHaveGone() {
    cluster.createTopic("arrivals");
    for (int i = 0; i < 100; i++) {
      cluster.publish("arrivals", "from a producer that is then closed");
    }

    publishEvery(Duration.ofMinutes(61), 100);

    assertThat(cluster.describe("arrivals").sealedSegments()).isEqualTo(1);
  }

  /** The brokers' clocks jump together, in place of the wait. */
  private void publishEvery(Duration interval, int records) {
    for (int i = 0; i < records; i++) {
      for (SimBroker broker : cluster.brokers()) {
        broker.machine().clock().skip(interval);
      }
      cluster.await(producer.send("arrivals", "key", "value"));
      cluster.runFor(Duration.ofSeconds(1));
    }
  }
}
