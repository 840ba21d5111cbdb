package dev.keel.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.produce.Producer;
import dev.keel.client.produce.ProducerOptions;
import dev.keel.client.read.ReadRecord;
import dev.keel.protocol.cursor.Start;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Steady keyed traffic into one topic, and the check of what became of it. Each feed has keys of
 * its own and counts up in each, so a key's right contents are known exactly: 0, 1, 2 and so on.
 */
final class Feeds {
  private static final Duration TICK = Duration.ofMillis(10);

  private final SimCluster cluster;
  private final String topic;
  private final int keysEach;
  private final List<Producer> producers = new ArrayList<>();
  private final Map<String, Integer> sent = new TreeMap<>();
  private final List<Throwable> failures = new ArrayList<>();
  private double perSecond;
  private double due;
  private long unanswered;
  private long acknowledged;
  private Duration longestWait = Duration.ZERO;

  Feeds(SimCluster cluster, String topic, int feeds, int keysEach) {
    this.cluster = cluster;
    this.topic = topic;
    this.keysEach = keysEach;
    for (int i = 0; i < feeds; i++) {
      producers.add(
          cluster
              .newClient()
              .keel()
              .producer(ProducerOptions.DEFAULT.withTimeout(Duration.ofMinutes(30))));
    }
    cluster.world().after(TICK, this::tick);
  }

  /** Two feeds of eight keys each, sending a hundred records a second between them. */
  static Feeds trickle(SimCluster cluster, String topic) {
    return trickle(cluster, topic, 8);
  }

  /** The same, with many keys. */
  static Feeds trickle(SimCluster cluster, String topic, int keysEach) {
    return new Feeds(cluster, topic, 2, keysEach).at(100);
  }

  Feeds at(double recordsPerSecond) {
    perSecond = recordsPerSecond;
    return this;
  }

  long acknowledged() {
    return acknowledged;
  }

  long total() {
    return sent.values().stream().mapToLong(count -> count).sum();
  }

  Duration longestWait() {
    return longestWait;
  }

  /** Sends no more, and waits until everything is acknowledged. */
  void stop() {
    perSecond = 0;
    cluster.runUntil(() -> unanswered == 0);
    assertThat(failures).isEmpty();
  }

  /** Checks that these are all the records that were sent: each once, and each key's in order. */
  void assertAllOnceInOrder(List<ReadRecord> records) {
    Map<String, Integer> seen = new TreeMap<>();
    for (ReadRecord record : records) {
      int expected = seen.merge(record.key().toUtf8(), 1, Integer::sum) - 1;
      if (!record.value().toUtf8().equals(Integer.toString(expected))) {
        throw new AssertionError(
            "Key %s has %s where %d belongs"
                .formatted(record.key().toUtf8(), record.value().toUtf8(), expected));
      }
    }
    assertThat(seen).isEqualTo(sent);
  }

  /** Stops, reads the topic from its start, and checks it. */
  void audit() {
    stop();
    assertAllOnceInOrder(cluster.read(topic, Start.EARLIEST).records());
  }

  private void tick() {
    cluster.world().after(TICK, this::tick);
    for (due += perSecond * TICK.toMillis() / 1000; due >= 1; due--) {
      int feed = cluster.world().random().nextInt(producers.size());
      String key = feed + "/" + cluster.world().random().nextInt(keysEach);
      send(producers.get(feed), key, sent.merge(key, 1, Integer::sum) - 1);
    }
  }

  private void send(Producer producer, String key, int count) {
    Duration start = cluster.world().now();
    unanswered++;
    var unused =
        producer
            .send(topic, key, Integer.toString(count))
            .whenComplete(
                (done, failure) -> {
                  unanswered--;
                  longestWait =
                      Collections.max(List.of(longestWait, cluster.world().now().minus(start)));
                  if (failure == null) {
                    acknowledged++;
                  } else {
                    failures.add(failure);
                  }
                });
  }
}
