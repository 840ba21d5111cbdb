package dev.keel.lab.cluster.scenario.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Page;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Slow readers of a wide topic share one client, as they do in a gateway. */
class ReadAheadTest {
  private static final String TOPIC = "scans";
  private static final int RECORDS = 160;
  private static final int RECORD_BYTES = 500_000;

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private final SimClient gateway = cluster.newClient();
  private List<Reader> readers = List.of();

  @BeforeEach
  void eachReadsOneRecordAndPauses() {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(128));
    var producer = cluster.client().producer();
    String scan = Incompressible.text(RECORD_BYTES);
    for (int i = 0; i < RECORDS; i++) {
      cluster.await(producer.send(TOPIC, "ship-" + i, scan));
    }
    readers =
        Stream.generate(() -> cluster.await(gateway.keel().read(TOPIC, Start.EARLIEST)))
            .limit(6)
            .toList();
    readers.forEach(reader -> cluster.await(reader.poll(1, Duration.ofSeconds(5))));
    cluster.runFor(Duration.ofSeconds(5));
  }

  @Test
  void whatTheyHoldTogetherIsBounded() {
    cluster
        .world()
        .partition(
            List.of(gateway.machine()),
            cluster.brokers().stream().map(SimBroker::machine).toList());

    long held = readers.stream().mapToLong(reader -> remainingIds(reader).size()).sum();

    assertThat(held * RECORD_BYTES).as("bytes read ahead").isLessThan(160 << 20);
  }

  @Test
  void eachGetsEveryRecordOnceWhileTheOthersHoldTheRoom() {
    for (Reader reader : readers.reversed()) {
      assertThat(remainingIds(reader)).hasSize(RECORDS - 1).doesNotHaveDuplicates();
    }
  }

  private List<String> remainingIds(Reader reader) {
    List<String> ids = new ArrayList<>();
    while (true) {
      var poll = reader.poll(10, Duration.ofSeconds(1));
      cluster.runUntil(poll::isDone);
      Page page = poll.isCompletedExceptionally() ? null : poll.join();
      if (page == null || page.records().isEmpty()) {
        return ids;
      }
      page.records().forEach(record -> ids.add(record.id().toString()));
    }
  }
}
