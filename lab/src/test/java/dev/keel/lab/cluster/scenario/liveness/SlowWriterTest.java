package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One of five brokers is slow, and is never silent for long enough to be given up. */
class SlowWriterTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(1, 5, StorageSettings.SMALL);
  private final SimBroker writer = cluster.writerOf(cluster.createTopic(TOPIC).name().value());
  private final Producer producer = cluster.client().producer();
  private final List<CompletableFuture<?>> sends = new ArrayList<>();

  @Test
  void itsSegmentsMoveIfItsLinksCannotCarryTheirLoad() {
    cluster.othersThan(writer).forEach(this::narrowTheLinkTo);

    send200KilobytesASecondFor(Duration.ofSeconds(20));

    assertAllAcknowledgedWithin(Duration.ofSeconds(1));
    assertThat(cluster.writerOf(TOPIC)).isNotEqualTo(writer);
  }

  @Test
  void theyStayIfOnlyOneLinkIsSlow() {
    narrowTheLinkTo(
        cluster.withDisk(
            cluster.describe(TOPIC).ranges().getFirst().placement().followers().getFirst()));

    send200KilobytesASecondFor(Duration.ofSeconds(10));

    assertAllAcknowledgedWithin(Duration.ofSeconds(1));
    assertThat(cluster.writerOf(TOPIC)).isEqualTo(writer);
  }

  /** The late answer has doubled the time for which it may be silent. */
  @Test
  void oneThatFreezesAfterALateAnswerIsStillReplacedWithinTwoSeconds() {
    send200KilobytesASecondFor(Duration.ofSeconds(4));
    cluster.pause(writer, Duration.ofMillis(400));
    send200KilobytesASecondFor(Duration.ofSeconds(1));
    assertThat(cluster.writerOf(TOPIC)).isEqualTo(writer);

    writer.machine().pause();
    sends.add(producer.send(TOPIC, "a", "last"));

    assertAllAcknowledgedWithin(Duration.ofSeconds(2));
  }

  private void narrowTheLinkTo(SimBroker other) {
    cluster.world().setSpeed(writer.machine(), other.machine(), 50_000);
  }

  private void send200KilobytesASecondFor(Duration duration) {
    for (int i = 0; i < duration.toMillis() / 50; i++) {
      sends.add(producer.send(TOPIC, "a", Incompressible.text(10_000 + sends.size())));
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  private void assertAllAcknowledgedWithin(Duration limit) {
    cluster.runFor(limit);
    assertThat(sends.stream().filter(send -> !send.isDone() || send.isCompletedExceptionally()))
        .isEmpty();
  }
}
