package dev.keel.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.KeelClient;
import dev.keel.client.group.GroupConsumer;
import dev.keel.client.produce.Producer;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.topic.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Many small streams, as Tidewater has them: three groups to a topic, twenty feeds or members to a
 * client, and a commit every two seconds from each member that has read something.
 */
final class Crowd {
  private static final int PER_CLIENT = 20;
  private static final Duration TICK = Duration.ofMillis(10);
  private static final Duration COMMIT_PERIOD = Duration.ofSeconds(2);

  private final SimCluster cluster;
  private final int topics;
  private final List<Producer> feeds = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();
  private final List<Duration> sendTimes = new ArrayList<>();
  private Duration longestWait = Duration.ZERO;
  private double perTopicPerSecond;
  private double due;
  private long sent;
  private long delivered;
  private int restarts;

  Crowd(SimCluster cluster, int topics) {
    this.cluster = cluster;
    this.topics = topics;
    IntStream.range(0, topics)
        .mapToObj(i -> cluster.admin().createTopic(topic(i), TopicSettings.DEFAULT))
        .toList()
        .forEach(cluster::await);
    for (int i = 0; i < topics; i += PER_CLIENT) {
      feeds.add(cluster.newClient().keel().producer());
    }
    List<CompletableFuture<GroupConsumer>> joins = new ArrayList<>();
    for (int first = 0; first < groups().size(); first += PER_CLIENT) {
      KeelClient client = cluster.newClient().keel();
      for (int i = first; i < Math.min(first + PER_CLIENT, 3 * topics); i++) {
        joins.add(client.join("group-" + i, List.of(topic(i % topics)), Start.EARLIEST));
      }
    }
    List<GroupConsumer> consumers = joins.stream().map(cluster::await).toList();
    for (int i = 0; i < consumers.size(); i++) {
      new Member(consumers.get(i), i % topics).start();
    }
    tick();
  }

  List<String> groups() {
    return IntStream.range(0, 3 * topics).mapToObj(i -> "group-" + i).toList();
  }

  long delivered() {
    return delivered;
  }

  /** The longest that a delivery or a commit has taken, of those made since this was last asked. */
  Duration takeLongestWait() {
    Duration longest = longestWait;
    longestWait = Duration.ZERO;
    return longest;
  }

  void sendAt(double recordsPerTopicPerSecond) {
    perTopicPerSecond = recordsPerTopicPerSecond;
  }

  /** Sends no more, and checks that every group has had every record once, in its first place. */
  void finish() {
    sendAt(0);
    cluster.runUntil(() -> delivered >= 3 * sent);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(failures).isEmpty();
    assertThat(delivered).isEqualTo(3 * sent);
    assertThat(restarts).isZero();
  }

  private static String topic(int index) {
    return "topic-" + index;
  }

  /** Topics take turns, so that every group is always trying. */
  private void tick() {
    cluster.world().after(TICK, this::tick);
    for (due += topics * perTopicPerSecond * TICK.toMillis() / 1000; due >= 1; due--) {
      int index = (int) (sent++ % topics);
      sendTimes.add(cluster.world().now());
      watch(feeds.get(index / PER_CLIENT).send(topic(index), "key", "value"));
    }
  }

  private void noteWaitSince(Duration start) {
    longestWait = Collections.max(List.of(longestWait, cluster.world().now().minus(start)));
  }

  private void watch(CompletableFuture<?> operation) {
    var unused =
        operation.whenComplete(
            (done, thrown) -> {
              if (thrown != null) {
                failures.add(thrown);
              }
            });
  }

  private final class Member {
    private final GroupConsumer consumer;
    private @Nullable Cursor uncommitted;

    /** Which of all the records that are sent is the next for this member. */
    private int next;

    Member(GroupConsumer consumer, int topic) {
      this.next = topic;
      this.consumer = consumer;
    }

    void start() {
      poll();
      cluster
          .world()
          .after(
              Duration.ofNanos(cluster.world().random().nextLong(COMMIT_PERIOD.toNanos())),
              this::commit);
    }

    private void poll() {
      watch(
          consumer
              .poll(1000, Duration.ofMinutes(1))
              .thenAccept(
                  delivery -> {
                    delivered += delivery.records().size();
                    if (!delivery.records().isEmpty() && next < sendTimes.size()) {
                      noteWaitSince(sendTimes.get(next));
                    }
                    next += topics * delivery.records().size();
                    restarts += delivery.restarted() ? 1 : 0;
                    uncommitted = delivery.records().isEmpty() ? uncommitted : delivery.cursor();
                    poll();
                  }));
    }

    private void commit() {
      cluster.world().after(COMMIT_PERIOD, this::commit);
      if (uncommitted != null) {
        Duration start = cluster.world().now();
        watch(consumer.commit(uncommitted).thenRun(() -> noteWaitSince(start)));
        uncommitted = null;
      }
    }
  }
}
