package dev.keel.lab.cluster.scenario.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer whose clocks have drifted since its last record still stamps the next one rightly. */
class StrayClockTest {
  private static final String TOPIC = "arrivals";
  private static final long TOLERANCE_MILLIS = 1500;

  private final SimCluster cluster = new SimCluster(6, 3, StorageSettings.DEFAULT);

  @ParameterizedTest
  @ValueSource(doubles = {1, 0.9, 1.1})
  void afterAQuietMinute(double rate) {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    cluster.writerOf(TOPIC).machine().clock().runAt(rate);
    cluster.runFor(Duration.ofMinutes(1));
    long before = cluster.world().wallMillis();

    cluster.publish(TOPIC, "a2");

    assertThat(cluster.readValues(TOPIC, new Start.At(before - TOLERANCE_MILLIS)))
        .containsExactly("a2");
    assertThat(cluster.read(TOPIC, Start.EARLIEST).records().getLast().timestampMillis())
        .isLessThan(before + TOLERANCE_MILLIS);
  }
}
