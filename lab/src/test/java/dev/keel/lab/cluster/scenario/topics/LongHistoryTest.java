package dev.keel.lab.cluster.scenario.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Page;
import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** What 10,000 splits and merges of one topic cost those who come after them. */
class LongHistoryTest {
  private static final int CHANGES = 10_000;
  private static final String[] KEYS = "a b c d e f g h i j k l m n o p".split(" ");

  private final SimCluster cluster = new SimCluster(8, 3, StorageSettings.DEFAULT);

  @Test
  void cursorsAndResumesFollowThePresentRangesAndMetadataShrinksAgain() {
    cluster.createTopic("arrivals");
    var producer = cluster.client().producer();
    var reader = cluster.await(cluster.client().read("arrivals", Start.EARLIEST));
    reshape(producer, reader, 100);
    var young = resumeWithOneRange(producer, reader);

    int longestCursor = reshape(producer, reader, CHANGES - 100);
    var old = resumeWithOneRange(producer, reader);
    int history = cluster.describe("arrivals").sealedSegments();
    cluster.await(
        cluster.admin().alterTopic("arrivals", settings -> settings.withRetention(1000, 0)));
    cluster.runFor(Duration.ofSeconds(10));

    System.out.printf(
        "After 100 changes: %s. After %d: %s. Longest cursor: %d. Sealed segments: %d.%n",
        young, CHANGES, old, longestCursor, history);
    assertThat(history).isGreaterThan(CHANGES / 2);
    assertThat(longestCursor).isLessThan(200);
    assertThat(old.cursorLength()).isLessThanOrEqualTo(young.cursorLength() + 2);
    assertThat(old.requests()).isEqualTo(young.requests());
    assertThat(cluster.describe("arrivals").sealedSegments()).isZero();
  }

  private record Resume(int cursorLength, long requests, Duration time) {}

  /**
   * Splits and merges at random, among up to eight ranges. Gives the length of the longest cursor.
   */
  private int reshape(Producer producer, Reader reader, int changes) {
    RandomGenerator random = cluster.world().random();
    int longestCursor = 0;
    for (int done = 0; done < changes; ) {
      Bytes key = Bytes.utf8(KEYS[random.nextInt(KEYS.length)]);
      int ranges = cluster.describe("arrivals").ranges().size();
      var change =
          ranges < 8 && random.nextBoolean()
              ? cluster.admin().split("arrivals", key)
              : cluster.admin().merge("arrivals", key);
      cluster.runUntil(change::isDone);
      if (!change.isCompletedExceptionally()) {
        done++;
        longestCursor =
            Math.max(longestCursor, publishAndRead(producer, reader).toString().length());
      }
    }
    return longestCursor;
  }

  private Cursor publishAndRead(Producer producer, Reader reader) {
    Arrays.stream(KEYS)
        .map(key -> producer.send("arrivals", key, key))
        .toList()
        .forEach(cluster::await);
    int read = 0;
    while (true) {
      Page page = cluster.await(reader.poll(KEYS.length, Duration.ofSeconds(1)));
      read += page.records().size();
      if (read == KEYS.length) {
        return page.cursor();
      }
    }
  }

  private Resume resumeWithOneRange(Producer producer, Reader reader) {
    cluster.awaitAnswer(
        () -> cluster.admin().describeTopic("arrivals"), topic -> topic.ranges().size() == 1);
    Cursor cursor = publishAndRead(producer, reader);
    SimClient newcomer = cluster.newClient();
    Duration start = cluster.world().now();
    var resumed = cluster.await(newcomer.keel().read("arrivals", Start.from(cursor)));
    assertThat(cluster.await(resumed.poll(1, Duration.ZERO)).records()).isEmpty();
    // Each connection begins with a greeting, and how many there are depends on placement.
    long requests = newcomer.machine().framesSent() - newcomer.machine().openConnections();
    var cost = new Resume(cursor.toString().length(), requests, cluster.world().now().minus(start));
    newcomer.machine().kill();
    return cost;
  }
}
