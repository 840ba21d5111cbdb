package dev.keel.lab.cluster.scenario.reading;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads from disk are throttled only on a broker that also delivers live records. */
class HistoryThrottleTest {
  private static final int RECORDS = 1_000;
  private static final int READERS = 20;
  private static final NewRecord LARGE =
      new NewRecord(Bytes.utf8("a"), Bytes.wrap(Incompressible.bytes(10_000)), Map.of());

  /** Its write buffer holds a twentieth of the records. */
  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);

  private final Producer producer = cluster.client().producer();
  private long historyRecords;

  @Test
  void historyIsReadAtALimitedRateWhileThereIsALiveReader() {
    cluster.createTopic("archive");
    for (int i = 0; i < RECORDS; i++) {
      cluster.await(producer.send("archive", LARGE));
    }
    int alone = ticksToReadHistory();

    follow(cluster.await(cluster.client().read("archive", Start.LATEST)), records -> {});
    int besideLiveReader = ticksToReadHistory();

    // 190 MB at 64 MiB a second take 2.8 s.
    assertThat(alone).isLessThan(15);
    assertThat(besideLiveReader).isBetween(25, 35);
  }

  /** A record is published in each tick of 100 ms. */
  private int ticksToReadHistory() {
    historyRecords = 0;
    List<Reader> readers =
        Stream.generate(
                () -> cluster.await(cluster.newClient().keel().read("archive", Start.EARLIEST)))
            .limit(READERS)
            .toList();
    cluster.publish("archive", "a1");
    readers.forEach(reader -> follow(reader, records -> historyRecords += records));
    int ticks = 0;
    for (; historyRecords < READERS * RECORDS && ticks < 100; ticks++) {
      var unused =
          producer.send("archive", new NewRecord(Bytes.utf8("a"), Bytes.utf8("live"), Map.of()));
      cluster.runFor(Duration.ofMillis(100));
    }
    readers.forEach(Reader::close);
    return ticks;
  }

  private void follow(Reader reader, IntConsumer onRecords) {
    var unused =
        reader
            .poll(Integer.MAX_VALUE, Duration.ofSeconds(10))
            .thenAccept(
                page -> {
                  onRecords.accept(page.records().size());
                  follow(reader, onRecords);
                });
  }
}
