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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    cutOff();

    long held = readers.stream().mapToLong(reader -> remainingIds(reader).size()).sum();

    assertThat(held * RECORD_BYTES).as("bytes read ahead").isLessThan(160 << 20);
  }

  @Test
  void eachGetsEveryRecordOnceWhileTheOthersHoldTheRoom() {
    for (Reader reader : readers.reversed()) {
      assertThat(remainingIds(reader)).hasSize(RECORDS - 1).doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest(name = "polls wait for {0} ms")
  @ValueSource(ints = {0, 1000})
  void aReaderThatWorksBetweenPollsGetsALargeRecordAmongSmallOnes(int waitMillis) {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(4));
    Reader healthy = cluster.await(gateway.keel().read("arrivals", Start.EARLIEST));
    cluster.await(healthy.poll(500, Duration.ofSeconds(1)));
    cluster.publish("arrivals", "z" + Incompressible.text(2 * RECORD_BYTES));
    List<String> values = new ArrayList<>();

    for (int i = 0; i < 5; i++) {
      cluster.publish("arrivals", "a", "b", "c", "d", "e", "f");
      cluster.runFor(Duration.ofMillis(300));
      Page page = cluster.await(healthy.poll(500, Duration.ofMillis(waitMillis)));
      values.addAll(SimCluster.valuesOf(page.records()));
    }

    assertThat(values.size()).isEqualTo(31);
  }

  @Test
  void soManyThatEachCannotKeepOneBatchStillGetTheirRecords() {
    cluster.createTopic("charts");
    String chart = Incompressible.text(2 * RECORD_BYTES);
    cluster.publish("charts", "a" + chart, "b" + chart);
    List<Reader> crowd =
        Stream.generate(() -> cluster.await(gateway.keel().read("charts", Start.EARLIEST)))
            .limit(400)
            .toList();
    crowd.forEach(reader -> cluster.await(reader.poll(1, Duration.ofSeconds(5))));
    cluster.runFor(Duration.ofSeconds(1));

    cutOff();
    var polls = crowd.stream().map(reader -> reader.poll(1, Duration.ZERO)).toList();
    cluster.runUntil(() -> polls.stream().allMatch(CompletableFuture::isDone));
    var served = polls.stream().filter(poll -> !poll.isCompletedExceptionally());
    long held = served.mapToLong(poll -> poll.join().records().size()).sum();
    cluster.world().heal();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(held).as("megabytes read ahead").isLessThan(350);
    assertThat(held + crowd.stream().mapToLong(reader -> remainingIds(reader).size()).sum())
        .isEqualTo(400);
  }

  @Test
  void evenIfTheyPollInTurnWithNoWait() {
    cluster.createTopic("charts");
    List<Reader> crowd =
        Stream.generate(() -> cluster.await(gateway.keel().read("charts", Start.EARLIEST)))
            .limit(400)
            .toList();
    crowd.forEach(reader -> cluster.await(reader.poll(1, Duration.ZERO)));
    cluster.publish("charts", "a" + Incompressible.text(2 * RECORD_BYTES));
    cluster.runFor(Duration.ofSeconds(1));
    int read = 0;

    for (int poll = 0; poll < 3 * crowd.size(); poll++) {
      read += cluster.await(crowd.get(poll % crowd.size()).poll(1, Duration.ZERO)).records().size();
      cluster.runFor(Duration.ofMillis(15));
    }

    assertThat(read).isEqualTo(crowd.size());
  }

  private void cutOff() {
    var brokers = cluster.brokers().stream().map(SimBroker::machine).toList();
    cluster.world().partition(List.of(gateway.machine()), brokers);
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
