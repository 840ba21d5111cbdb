package dev.keel.lab.cluster.scenario.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.access.AccessSecret;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Brokers sign a segment's location with a key that they derive from the bootstrap token. */
class BootstrapReplacementTest {
  private static final int RECORDS = 16;

  private final SecuredCluster secured = new SecuredCluster(3);
  private final SimCluster cluster = secured.cluster;

  @Test
  void aReaderThatSleepsThroughTheThreeRestartsReadsOn() {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(64));
    InternalClient client =
        secured.clientWith(secured.create("app", "produce:topic:*", "consume:topic:*"));
    Producer producer = client.producer();
    for (int key = 0; key < RECORDS; key++) {
      cluster.await(producer.send("arrivals", "key" + key, "x".repeat(900_000)));
    }
    AccessSecret old = requireNonNull(cluster.bootstrapToken());
    restartEachWith(List.of(old));
    // Its buffer fills with sealed segments, and it keeps the locations of those that follow.
    Reader reader = cluster.await(client.read("arrivals", Start.EARLIEST));
    cluster.runFor(Duration.ofSeconds(1));

    AccessSecret next = AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, cluster.world().random());
    List.of(List.of(old, next), List.of(next, old), List.of(next)).forEach(this::restartEachWith);

    int read = 0;
    for (int polls = 0; polls < 20; polls++) {
      read += cluster.await(reader.poll(100, Duration.ofSeconds(1))).records().size();
    }
    assertThat(read).isEqualTo(RECORDS);
  }

  private void restartEachWith(List<AccessSecret> tokens) {
    for (SimBroker broker : cluster.brokers()) {
      broker.useBootstrapTokens(tokens);
      broker.restart();
      cluster.runFor(Duration.ofSeconds(5));
    }
  }
}
