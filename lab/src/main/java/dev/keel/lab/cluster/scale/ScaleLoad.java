package dev.keel.lab.cluster.scale;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.KeelClient;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.ReadRecord;
import dev.keel.client.Start;
import dev.keel.common.Cursor;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Tidewater's shape: each topic has two producers, and three groups of one member that commits
 * every five seconds. A record holds its producer's count and the time when it was sent, so each
 * member checks for gaps and repeats.
 */
@SuppressWarnings("FutureReturnValueIgnored") // What is delivered shows what became of them.
public final class ScaleLoad {
  private static final int PRODUCERS = 2;
  private static final int GROUPS = 3;
  private static final Duration TICK = Duration.ofMillis(5);
  private static final Duration COMMIT_PERIOD = Duration.ofSeconds(5);
  private static final ProducerOptions PATIENT =
      ProducerOptions.DEFAULT.withTimeout(Duration.ofMinutes(10));

  private final World world;
  private final ScaleCluster cluster;
  private final int topics;
  private final int perClient;
  private final String padding;
  private final List<Producer> producers = new ArrayList<>();
  private final long[] sentBy;
  private final Histogram waitsMillis = new Histogram(2);
  private double recordsPerSecond;
  private double due;
  private long sent;
  private long delivered;
  private long outOfOrder;
  private long sessionsLost;
  private int joined;

  /**
   * @param perClient how many producers, or members, share a client
   * @param paddingBytes added to each record's value
   */
  public ScaleLoad(ScaleCluster cluster, int topics, int perClient, int paddingBytes) {
    this.padding = " " + "x".repeat(paddingBytes);
    this.cluster = cluster;
    this.world = cluster.world();
    this.topics = topics;
    this.perClient = perClient;
    this.sentBy = new long[PRODUCERS * topics];
    SimCluster sim = cluster.cluster();
    for (int first = 0; first < topics; first += 1000) {
      IntStream.range(first, Math.min(topics, first + 1000))
          .mapToObj(i -> sim.admin().createTopic(topic(i), TopicSettings.DEFAULT))
          .toList()
          .forEach(sim::await);
    }
    forEachClient(sentBy.length, (client, index) -> producers.add(client.producer(PATIENT)));
    tick();
  }

  /** Every member joins at the same moment. */
  public void joinAll() {
    forEachClient(GROUPS * topics, (client, index) -> new GroupMember(client, index).join());
  }

  public int unjoined() {
    return GROUPS * topics - joined;
  }

  public void sendAt(double recordsPerTopicPerSecond) {
    recordsPerSecond = topics * recordsPerTopicPerSecond;
  }

  /** Records a second in each topic. */
  double rate() {
    return recordsPerSecond / topics;
  }

  /** How many deliveries the records that were sent call for. */
  public long offered() {
    return GROUPS * sent;
  }

  public long delivered() {
    return delivered;
  }

  public long undelivered() {
    return offered() - delivered;
  }

  /** Records that a member was given after a gap, or twice in one session. */
  public long outOfOrder() {
    return outOfOrder;
  }

  public long sessionsLost() {
    return sessionsLost;
  }

  /**
   * The waits, from sending to first delivery, of the records delivered since this was last asked.
   */
  public Histogram takeWaitsMillis() {
    Histogram taken = waitsMillis.copy();
    waitsMillis.reset();
    return taken;
  }

  private void forEachClient(int count, BiConsumer<KeelClient, Integer> use) {
    for (int first = 0; first < count; first += perClient) {
      KeelClient client = cluster.newClient();
      IntStream.range(first, Math.min(count, first + perClient))
          .forEach(i -> use.accept(client, i));
    }
  }

  private static String topic(int index) {
    return "topic-" + index;
  }

  private void tick() {
    world.after(TICK, this::tick);
    for (due += recordsPerSecond * TICK.toMillis() / 1000; due >= 1; due--) {
      int producer = world.random().nextInt(sentBy.length);
      sent++;
      producers
          .get(producer)
          .send(
              topic(producer % topics),
              "" + producer / topics,
              sentBy[producer]++ + " " + world.now().toMillis() + padding);
    }
  }

  private final class GroupMember {
    private final KeelClient client;
    private final int group;
    private final long[] next = new long[PRODUCERS];
    private boolean mayRepeat;
    private @Nullable Cursor uncommitted;

    GroupMember(KeelClient client, int group) {
      this.client = client;
      this.group = group;
    }

    void join() {
      client
          .join("group-" + group, List.of(topic(group % topics)), Start.EARLIEST)
          .whenComplete(
              (consumer, failed) -> {
                if (failed != null) {
                  world.after(Duration.ofMillis(world.random().nextInt(1000)), this::join);
                  return;
                }
                joined++;
                poll(consumer);
                world.after(
                    Duration.ofNanos(world.random().nextLong(COMMIT_PERIOD.toNanos())),
                    () -> commit(consumer));
              });
    }

    private void poll(GroupConsumer consumer) {
      consumer
          .poll(1000, Duration.ofMinutes(1))
          .whenComplete(
              (delivery, failed) -> {
                if (failed == null) {
                  take(delivery);
                }
                poll(consumer);
              });
    }

    private void take(Delivery delivery) {
      if (delivery.restarted()) {
        sessionsLost++;
        mayRepeat = true;
      }
      for (ReadRecord record : delivery.records()) {
        int producer = Integer.parseInt(record.key().toUtf8());
        String[] fields = record.value().toUtf8().split(" ", 3);
        long number = Long.parseLong(fields[0]);
        if (number == next[producer]) {
          next[producer]++;
          delivered++;
          waitsMillis.recordValue(world.now().toMillis() - Long.parseLong(fields[1]));
        } else if (number > next[producer] || !mayRepeat) {
          outOfOrder++;
        }
        uncommitted = delivery.cursor();
      }
    }

    private void commit(GroupConsumer consumer) {
      world.after(COMMIT_PERIOD, () -> commit(consumer));
      if (uncommitted != null) {
        consumer.commit(uncommitted);
        uncommitted = null;
      }
    }
  }
}
