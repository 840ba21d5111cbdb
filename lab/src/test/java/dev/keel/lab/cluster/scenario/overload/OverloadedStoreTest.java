package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record overloads a store until it is sorted, and with a broker dead needs room in both. */
class OverloadedStoreTest {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);
  private static final NewRecord LARGE = NewRecord.of("a", "a".repeat(10_000));
  private static final int OVERLOAD_BYTES = 4_000;

  private final List<Duration> waits = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noProducerKeepsLosingTheRaceForRoom(long seed) {
    SimCluster cluster = new SimCluster(seed, 3, cramped());
    cluster.createTopic("arrivals");
    List<Producer> producers =
        Stream.generate(() -> cluster.newClient().keel().producer()).limit(6).toList();
    producers.forEach(producer -> cluster.await(producer.send("arrivals", "a", "a1")));
    cluster.othersThan(cluster.writerOf("arrivals")).getFirst().machine().kill();
    for (SimBroker broker : cluster.brokers()) {
      broker.machine().drive().setUsualFlush(Duration.ofMillis(3), Duration.ofMillis(30));
    }

    producers.forEach(producer -> sendInTurn(cluster, producer, 10));
    cluster.runUntil(() -> waits.size() == 10 * producers.size());

    assertThat(waits).allSatisfy(wait -> assertThat(wait).isLessThan(LONGEST_WAIT));
  }

  private void sendInTurn(SimCluster cluster, Producer producer, int records) {
    if (records > 0) {
      Duration sent = cluster.world().now();
      var unused =
          producer
              .send("arrivals", LARGE)
              .thenRun(
                  () -> {
                    waits.add(cluster.world().now().minus(sent));
                    sendInTurn(cluster, producer, records - 1);
                  });
    }
  }

  private static StorageSettings cramped() {
    StorageSettings tiny = StorageSettings.TINY;
    return new StorageSettings(
        tiny.journal(),
        tiny.sorted(),
        OVERLOAD_BYTES / 2,
        tiny.sortPeriod(),
        OVERLOAD_BYTES / 2,
        OVERLOAD_BYTES,
        tiny.headroomBytes(),
        tiny.scrubBytesPerSecond(),
        tiny.readers());
  }
}
