package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.result.Failure;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A disk's queue is bounded in bytes, so it lasts as long as the disk needs to write those. */
class VerySlowDiskTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);

  /** The burst is 20 s of the disks' writes, so the last sends may time out. */
  @Test
  void everySendOfABurstEndsAndTheClusterIsThenAsQuickAsBefore() {
    cluster.createTopic(TOPIC);
    cluster.brokers().forEach(broker -> broker.machine().drive().setWriteSpeed(500_000));
    Producer producer = cluster.client().producer();
    List<String> values =
        IntStream.range(0, 1_000).mapToObj(i -> i + Incompressible.text(10_000 + i)).toList();

    var sends = values.stream().map(value -> producer.send(TOPIC, "a", value)).toList();
    cluster.runFor(Duration.ofSeconds(90));

    assertThat(sends).allMatch(CompletableFuture::isDone);
    int acknowledged =
        (int) sends.stream().filter(send -> !send.isCompletedExceptionally()).count();
    Duration before = cluster.world().now();
    cluster.createTopic("departures");
    cluster.publish("departures", "a1");
    assertThat(cluster.world().now().minus(before)).isLessThan(Duration.ofSeconds(2));
    List<Integer> stored =
        cluster.readValues(TOPIC, Start.EARLIEST).stream().map(values::indexOf).toList();
    assertThat(stored)
        .isSorted()
        .doesNotHaveDuplicates()
        .containsAll(IntStream.range(0, acknowledged).boxed().toList());
    for (int i = acknowledged; i < sends.size(); i++) {
      Failure failure = cluster.awaitFailure(sends.get(i));
      assertThat(failure.isTransient()).isTrue();
      assertThat(failure.isRefusal() && stored.contains(i)).as("refused, but stored").isFalse();
    }
  }
}
