package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Receipt;
import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.result.Failure;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A named producer outlives a restore that takes one of its records away. After a minute its next
 * record brings a report, and after ten its connections have closed, so it has heard of no restore.
 */
class RestoredClusterNamesTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);
  private final Producer survivor = from(0);
  private final Backup backup;

  RestoredClusterNamesTest() {
    cluster.createTopic(TOPIC);
    cluster.await(survivor.send(TOPIC, "a", "a0"));
    backup = Backup.of(cluster);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.await(survivor.send(TOPIC, "a", "a1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70, 600})
  void itsLaterRecordsDoNotVouchForTheLostOne(int idleSeconds) {
    restoreAfter(idleSeconds);
    cluster.await(survivor.send(TOPIC, "a", "a2"));

    assertThat(cluster.awaitFailure(resend()))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.CONFLICT, Outcome.UNKNOWN);
    assertThat(stored()).containsExactly("a0", "a2");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70, 600})
  void norDoesItsLastReport(int idleSeconds) {
    restoreAfter(idleSeconds);
    survivor.close();
    cluster.runFor(Duration.ofSeconds(10));

    Producer successor = from(0);
    cluster.await(successor.send(TOPIC, "a", "a0"));
    cluster.await(successor.send(TOPIC, "a", "a1"));
    assertThat(stored()).containsExactly("a0", "a1");
  }

  private void restoreAfter(int idleSeconds) {
    cluster.runFor(Duration.ofSeconds(idleSeconds));
    backup.restore();
    cluster.runFor(Duration.ofSeconds(30));
  }

  private CompletableFuture<Receipt> resend() {
    return from(1).send(TOPIC, "a", "a1");
  }

  private Producer from(long sequence) {
    return cluster.newClient().keel().producer(ProducerOptions.DEFAULT.named("feed", sequence));
  }

  private List<String> stored() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}
