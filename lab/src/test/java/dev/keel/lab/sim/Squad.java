package dev.keel.lab.sim;

import dev.keel.client.group.Delivery;
import dev.keel.client.group.GroupConsumer;
import dev.keel.client.read.ReadRecord;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.cursor.Start;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group whose members read one topic and commit twice a second, and now and then are replaced. It
 * times each record's first delivery, and each commit, except around a replacement.
 */
final class Squad {
  enum Exit {
    LEAVE,
    CRASH,
    FREEZE
  }

  private static final Duration COMMIT_PERIOD = Duration.ofMillis(500);
  private static final Duration FROZEN = Duration.ofSeconds(15);
  private static final Duration EXCUSED_BEFORE = Duration.ofSeconds(2);
  private static final Duration EXCUSED_AFTER = Duration.ofSeconds(14);

  record Wait(String group, String what, Duration since, Duration length) {}

  private final SimCluster cluster;
  private final String group;
  private final String topic;
  private final Deque<Member> members = new ArrayDeque<>();
  private final Map<String, Duration> latestByKey = new HashMap<>();
  private final List<Duration> replacements = new ArrayList<>();
  private final List<Wait> waits = new ArrayList<>();
  private long delivered;

  /** Each record's value must be the time at which it was sent. */
  Squad(SimCluster cluster, String group, String topic, int size) {
    this.cluster = cluster;
    this.group = group;
    this.topic = topic;
    IntStream.range(0, size).forEach(i -> members.add(new Member()));
  }

  long delivered() {
    return delivered;
  }

  void replaceOldest(Exit exit) {
    replacements.add(cluster.world().now());
    members.removeFirst().exit(exit);
    members.add(new Member());
  }

  Stream<Wait> promptWaits() {
    return waits.stream().filter(wait -> replacements.stream().noneMatch(at -> excuses(at, wait)));
  }

  private static boolean excuses(Duration replacement, Wait wait) {
    Duration later = wait.since().minus(replacement);
    return later.compareTo(EXCUSED_BEFORE.negated()) >= 0 && later.compareTo(EXCUSED_AFTER) <= 0;
  }

  private void note(String what, Duration since) {
    waits.add(new Wait(group, what, since, cluster.world().now().minus(since)));
  }

  private final class Member {
    private final SimClient client = cluster.newClient();
    private final CompletableFuture<GroupConsumer> joined =
        client.keel().join(group, List.of(topic), Start.EARLIEST);
    private @Nullable Cursor uncommitted;
    private boolean gone;

    Member() {
      var unused =
          joined.thenAccept(
              consumer -> {
                poll(consumer);
                commitOften(consumer);
              });
    }

    void exit(Exit exit) {
      gone = true;
      if (exit == Exit.LEAVE) {
        var unused = joined.thenCompose(GroupConsumer::leave);
      } else {
        client.machine().pause();
      }
      if (exit == Exit.FREEZE) {
        cluster
            .world()
            .after(
                FROZEN,
                () -> {
                  client.machine().resume();
                  exit(Exit.LEAVE);
                });
      }
    }

    private void poll(GroupConsumer consumer) {
      var unused =
          consumer
              .poll(1000, Duration.ofSeconds(1))
              .whenComplete(
                  (delivery, failure) -> {
                    if (!gone) {
                      if (delivery != null) {
                        take(delivery);
                      }
                      poll(consumer);
                    }
                  });
    }

    private void take(Delivery delivery) {
      uncommitted =
          delivery.records().isEmpty() && !delivery.restarted() ? uncommitted : delivery.cursor();
      for (ReadRecord record : delivery.records()) {
        Duration sent = Duration.parse(record.value().toUtf8());
        if (sent.compareTo(latestByKey.getOrDefault(record.key().toUtf8(), Duration.ZERO)) > 0) {
          latestByKey.put(record.key().toUtf8(), sent);
          delivered++;
          note("delivery", sent);
        }
      }
    }

    private void commitOften(GroupConsumer consumer) {
      if (!gone) {
        cluster.world().after(COMMIT_PERIOD, () -> commitOften(consumer));
        if (uncommitted != null) {
          Duration since = cluster.world().now();
          var unused =
              consumer.commit(uncommitted).whenComplete((done, failure) -> note("commit", since));
          uncommitted = null;
        }
      }
    }
  }
}
