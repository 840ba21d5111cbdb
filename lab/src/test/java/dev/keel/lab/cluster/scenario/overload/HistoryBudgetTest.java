package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A topic with tiny segments and no retention cannot fill its vnode's replicas' heaps. */
class HistoryBudgetTest {
  private static final TopicSettings TINY_SEGMENTS =
      new TopicSettings(
          1, TopicSettings.UNLIMITED, TopicSettings.UNLIMITED, 1024, TopicSettings.UNLIMITED);
  private static final String A_SEGMENT = "a".repeat(1024);
  private static final int MANY = 2_000;

  private final SimCluster cluster = new SimCluster(new World(1), 3, 1, StorageSettings.DEFAULT);

  @BeforeEach
  void leaveRoomForAFewHundredSegments() {
    cluster.createTopic("hoard", TINY_SEGMENTS);
    cluster.createTopic("arrivals");
    for (SimBroker broker : cluster.brokers()) {
      broker.setHeapBytes(24 << 10);
      broker.restart();
    }
  }

  @Test
  void itsProducersAreRefusedUntilItsRetentionIsShortenedAndAllElseGoesOn() {
    Producer producer = cluster.client().producer();
    CompletableFuture<?> last = CompletableFuture.completedFuture(0);
    for (int i = 0; i < MANY && !last.isCompletedExceptionally(); i++) {
      last = producer.send("hoard", "a", A_SEGMENT);
      cluster.runUntil(last::isDone);
      cluster.runFor(Duration.ofMillis(50));
    }

    assertThat(cluster.describe("hoard").sealedSegments()).isLessThan(MANY / 2);
    assertThat(cluster.awaitFailure(last).message()).contains("no memory for more segments");
    assertThat(cluster.read("hoard", Start.EARLIEST).records()).isNotEmpty();
    cluster.publish("arrivals", "a1");

    cluster.await(
        cluster
            .admin()
            .alterTopic(
                "hoard", settings -> settings.withRetention(1_000, TopicSettings.UNLIMITED)));
    cluster.publish("hoard", "a1");
  }

  @Test
  void aClientThatAsksForNoProducersLocationCausesNoMoreRolls() {
    RawClient probe = new RawClient(cluster);
    for (int i = 0; i < MANY; i++) {
      cluster.read("hoard", Start.LATEST);
      var unused =
          probe.produce(cluster.describe("hoard").ranges().getFirst(), 0, i + 1, A_SEGMENT);
      cluster.runFor(Duration.ofMillis(50));
    }

    assertThat(cluster.describe("hoard").sealedSegments()).isBetween(100, MANY / 2);
  }
}
