package dev.keel.lab.cluster.process.scaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.protocol.topic.TopicDescription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Ranges on real processes, with no operator. It prints how long things took, and asserts no speed.
 */
class SelfSizingIT {
  private static final Duration LIMIT = Duration.ofMinutes(5);
  private static final int KEYS = 1000;

  /** How long one record waited for its acknowledgment. */
  private record Sent(long atNanos, long waitNanos) {}

  private final Queue<Sent> acknowledged = new ConcurrentLinkedQueue<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private volatile int perSecond;

  @Test
  void aHundredfoldLoadSpreadsOverTheBrokersAndMergesBack() throws InterruptedException {
    withTraffic(
        100,
        admin -> {
          sleep(Duration.ofSeconds(3));
          assertThat(admin.describeTopic("arrivals").join().ranges()).hasSize(1);

          perSecond = 10_000;
          Duration spreading =
              await(
                  admin,
                  topic ->
                      topic.ranges().stream()
                              .map(range -> range.placement().writer())
                              .distinct()
                              .count()
                          == 3);
          perSecond = 100;
          Duration merging = await(admin, topic -> topic.ranges().size() == 1);

          System.out.printf(
              "Spread over three brokers in %d ms, and merged back in %d ms.%n",
              spreading.toMillis(), merging.toMillis());
        });
  }

  @Test
  void aSplitPausesItsProducersBriefly() throws InterruptedException {
    List<long[]> splits = new ArrayList<>();
    withTraffic(
        1500,
        admin -> {
          sleep(Duration.ofSeconds(3));
          for (int i = 0; i < 200; i++) {
            long began = System.nanoTime();
            assertThat(admin.split("arrivals", Bytes.EMPTY).join().ranges()).hasSize(2);
            sleep(Duration.ofMillis(50));
            splits.add(new long[] {began, System.nanoTime()});
            assertThat(admin.merge("arrivals", Bytes.EMPTY).join().ranges()).hasSize(1);
            sleep(Duration.ofMillis(50));
          }
        });

    // A split's pause is the longest that any record waited, of those sent from its request until
    // after it.
    double[] pauses =
        splits.stream()
            .mapToDouble(
                split ->
                    acknowledged.stream()
                            .filter(sent -> split[0] <= sent.atNanos() && sent.atNanos() < split[1])
                            .mapToLong(Sent::waitNanos)
                            .max()
                            .orElse(0)
                        / 1e6)
            .sorted()
            .toArray();
    System.out.printf(
        "Pause of 200 splits: median %.1f ms, p99 %.1f ms, longest %.1f ms.%n",
        pauses[99], pauses[197], pauses[199]);
  }

  private void withTraffic(int recordsPerSecond, Consumer<ClusterAdmin> story)
      throws InterruptedException {
    try (DevClusterFixture cluster = DevClusterFixture.start();
        InternalClient client = InternalClient.connect(cluster.servers())) {
      client.clusterAdmin().createTopic("arrivals", TopicSettings.DEFAULT).join();
      Producer producer = client.producer();
      perSecond = recordsPerSecond;
      Thread feed = Thread.ofPlatform().daemon().start(() -> feed(producer));
      try {
        story.accept(client.clusterAdmin());
      } finally {
        perSecond = 0;
        feed.join();
      }
      producer.flush().join();
      assertThat(failures).isEmpty();
    }
  }

  private void feed(Producer producer) {
    long due = System.nanoTime();
    for (int i = 0, rate = perSecond; rate > 0; i++, rate = perSecond) {
      due += 1_000_000_000 / rate;
      LockSupport.parkNanos(due - System.nanoTime());
      long at = due;
      var unused =
          producer
              .send("arrivals", "key-" + i % KEYS, "value")
              .handle(
                  (done, failure) ->
                      failure == null
                          ? acknowledged.add(new Sent(at, System.nanoTime() - at))
                          : failures.add(failure));
    }
  }

  private static Duration await(ClusterAdmin admin, Predicate<TopicDescription> shape) {
    long began = System.nanoTime();
    while (!shape.test(admin.describeTopic("arrivals").join())) {
      assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(LIMIT);
      sleep(Duration.ofMillis(100));
    }
    return Duration.ofNanos(System.nanoTime() - began);
  }

  private static void sleep(Duration duration) {
    LockSupport.parkNanos(duration.toNanos());
  }
}
