package dev.keel.lab.cluster.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.TopicSettings;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Publishes at a steady rate to a topic of its own, and reads that in a group. It times each record
 * from when it was due until it is acknowledged, and until it is committed.
 */
final class StallMeter implements AutoCloseable {
  private static final String TOPIC = "stall-meter";

  /** So many that every broker writes some. */
  private static final int RANGES = 16;

  private final Producer producer;
  private final GroupConsumer member;
  private final Thread feed;

  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong committed = new AtomicLong();
  private final AtomicLong longestProduceNanos = new AtomicLong();
  private final AtomicLong longestCommitNanos = new AtomicLong();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private volatile boolean sending = true;
  private volatile boolean reading = true;

  StallMeter(InternalClient client, int recordsPerSecond) {
    client.clusterAdmin().createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(RANGES)).join();
    producer = client.producer();
    member = client.join(TOPIC, List.of(TOPIC), Start.EARLIEST).join();
    feed = start(() -> publish(recordsPerSecond));
    var unused = start(this::readAndCommit);
  }

  /** Waits until a record that is sent after this call is committed. */
  void awaitProgress() {
    long due = sent.get() + 1;
    RecordedLoad.TIMEOUT.until("the meter's records were committed", () -> committed.get() >= due);
  }

  /** The longest waits since the last call. */
  String takeLongest() {
    return "longest produce %d ms, longest from send to commit %d ms"
        .formatted(
            longestProduceNanos.getAndSet(0) / 1_000_000,
            longestCommitNanos.getAndSet(0) / 1_000_000);
  }

  /** Ends the feed, and checks that no call failed and that each record was committed once. */
  void finish() {
    sending = false;
    RecordedLoad.TIMEOUT.until("the feed ended", () -> !feed.isAlive());
    RecordedLoad.TIMEOUT.until(
        "all were committed", () -> !failures.isEmpty() || committed.get() >= sent.get());
    assertThat(failures).isEmpty();
    assertThat(committed).hasValue(sent.get());
  }

  @Override
  public void close() {
    sending = false;
    reading = false;
  }

  private Thread start(Runnable work) {
    return Thread.ofPlatform()
        .daemon()
        .uncaughtExceptionHandler((thread, failure) -> failures.add(failure))
        .start(work);
  }

  private void publish(int recordsPerSecond) {
    for (long next = System.nanoTime(); sending; next += 1_000_000_000 / recordsPerSecond) {
      long due = next;
      LockSupport.parkNanos(due - System.nanoTime());
      var unused =
          producer
              .send(TOPIC, "ship-" + sent.getAndIncrement() % 1_000, Long.toString(due))
              .whenComplete(
                  (receipt, failure) -> {
                    longestProduceNanos.accumulateAndGet(System.nanoTime() - due, Math::max);
                    if (failure != null) {
                      failures.add(failure);
                    }
                  });
    }
  }

  private void readAndCommit() {
    while (reading) {
      Delivery delivery = member.poll(100_000, Duration.ofMillis(200)).join();
      if (!delivery.records().isEmpty()) {
        member.commit(delivery.cursor()).join();
        long now = System.nanoTime();
        delivery
            .records()
            .forEach(
                record ->
                    longestCommitNanos.accumulateAndGet(
                        now - Long.parseLong(record.value().toUtf8()), Math::max));
        committed.addAndGet(delivery.records().size());
      }
    }
  }
}
