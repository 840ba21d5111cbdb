package dev.keel.lab.cluster.scenario.producing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.JsonEvents;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompressionTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private final SimClient feed = cluster.newClient();
  private final Producer producer = feed.keel().producer();
  private final List<NewRecord> events =
      Stream.generate(new JsonEvents(new SplittableRandom(1))::next).limit(2_000).toList();
  private final long plainBytes = events.stream().mapToLong(RecordPacker::sizeOf).sum();

  @Test
  void largeBatchesTravelCompressedAndAreFilteredByKeyAfterASplit() {
    cluster.createTopic(TOPIC);
    events.stream().map(event -> producer.send(TOPIC, event)).toList().forEach(cluster::await);

    assertThat(feed.machine().bytesSent()).isLessThan(plainBytes / 3);
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(values());

    cluster.await(cluster.admin().split(TOPIC, Bytes.EMPTY));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST))
        .containsExactlyInAnyOrderElementsOf(values());
  }

  @Test
  void batchesOfOneRecordAreCompressedTogetherInSortedFiles() {
    cluster.createTopic(TOPIC);
    events.forEach(event -> cluster.await(producer.send(TOPIC, event)));
    cluster.runFor(StorageSettings.DEFAULT.sortPeriod().multipliedBy(2));
    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    cluster.brokers().forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(feed.machine().bytesSent()).isGreaterThan(plainBytes);
    assertThat(sortedBytes(cluster.brokers().getFirst())).isBetween(1L, plainBytes / 3);
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(values());
  }

  private List<String> values() {
    return events.stream().map(event -> event.value().toUtf8()).toList();
  }

  private static long sortedBytes(SimBroker broker) {
    return broker.machine().disk().list().stream()
        .filter(FileKind.SORTED::owns)
        .mapToLong(broker.machine().drive()::sizeOf)
        .sum();
  }
}
