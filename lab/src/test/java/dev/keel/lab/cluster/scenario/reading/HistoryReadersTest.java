package dev.keel.lab.cluster.scenario.reading;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.Cursor;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many readers go through history, on a broker that is slow. */
class HistoryReadersTest {
  private static final NewRecord LARGE = NewRecord.of("a", "a".repeat(10_000));
  private static final int HISTORIANS = 200;

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private int historyPages;

  @Test
  void aStreamThatOpensNearItsEndDoesNotWaitForThemAll() {
    cluster.createTopic("archive");

    Producer producer = cluster.client().producer();
    Stream.generate(() -> producer.send("archive", LARGE))
        .limit(2_000)
        .toList()
        .forEach(cluster::await);

    Reader tail = cluster.await(cluster.client().read("archive", Start.LATEST));
    Cursor nearTheEnd = cluster.await(tail.poll(1, Duration.ZERO)).cursor();
    tail.close();
    cluster.publish("archive", "a1");
    List<Reader> historians =
        Stream.generate(cluster::newClient)
            .limit(HISTORIANS)
            .map(client -> client.keel().read("archive", Start.EARLIEST))
            .toList()
            .stream()
            .map(cluster::await)
            .toList();
    cluster.writerOf("archive").machine().slowTasksBy(Duration.ofMillis(1));
    historians.forEach(this::follow);
    cluster.runUntil(() -> historyPages > 2 * HISTORIANS);

    Reader reader = cluster.await(cluster.client().read("archive", Start.from(nearTheEnd)));
    int before = historyPages;
    assertThat(cluster.await(reader.poll(1, Duration.ofSeconds(10))).records()).hasSize(1);

    assertThat(historyPages - before).isLessThan(HISTORIANS / 4);
  }

  private void follow(Reader reader) {
    var unused =
        reader
            .poll(Integer.MAX_VALUE, Duration.ofSeconds(10))
            .thenAccept(
                page -> {
                  historyPages++;
                  follow(reader);
                });
  }
}
