package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Producers send all that the brokers will take. */
class SaturatingProducersTest {
  private static final int TOPICS = 6;
  private static final int IN_FLIGHT = 100;
  private static final NewRecord RECORD = NewRecord.of("a", "a".repeat(30_000));

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private long stored;
  private long read;

  @Test
  void readersKeepUpWithProducersThatSaturateTheBrokers() {
    for (int i = 0; i < TOPICS; i++) {
      cluster.createTopic("arrivals-" + i);
      follow(cluster.await(cluster.newClient().keel().read("arrivals-" + i, Start.EARLIEST)));
    }
    cluster.brokers().forEach(broker -> broker.machine().slowTasksBy(Duration.ofMillis(4)));
    for (int i = 0; i < TOPICS; i++) {
      Producer producer = cluster.newClient().keel().producer();
      for (int inFlight = 0; inFlight < IN_FLIGHT; inFlight++) {
        keepSending(producer, "arrivals-" + i);
      }
    }

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(stored).isGreaterThan(5_000);
    assertThat(read).isGreaterThan(stored * 9 / 10);
  }

  private void keepSending(Producer producer, String topic) {
    var unused =
        producer
            .send(topic, RECORD)
            .thenRun(
                () -> {
                  stored++;
                  keepSending(producer, topic);
                });
  }

  private void follow(Reader reader) {
    var unused =
        reader
            .poll(Integer.MAX_VALUE, Duration.ofSeconds(1))
            .thenAccept(
                page -> {
                  read += page.records().size();
                  follow(reader);
                });
  }
}
