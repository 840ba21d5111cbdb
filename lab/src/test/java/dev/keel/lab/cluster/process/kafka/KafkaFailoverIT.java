package dev.keel.lab.cluster.process.kafka;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Two idempotent producers, Kafka's own and librdkafka, number their records while every broker in
 * turn is frozen or killed. Each key must then hold exactly its numbers, in order. Two more do the
 * same to topics that show several partitions.
 */
class KafkaFailoverIT {
  private static final int KEYS = 16;
  private static final int RECORDS_BETWEEN_FAULTS = 2_000;

  /**
   * Sends until its input ends. It prints a line for each thousand acknowledgments, then the total.
   */
  private static final String PYTHON_FEED =
      """
      import select, sys
      from confluent_kafka import Producer

      producer = Producer({'bootstrap.servers': sys.argv[1], 'enable.idempotence': True,
                           'socket.timeout.ms': 3000, 'socket.connection.setup.timeout.ms': 3000})
      sent = acknowledged = 0

      def report(error, record):
          global acknowledged
          assert error is None, error
          acknowledged += 1
          if acknowledged % 1000 == 0:
              print('progress', flush=True)

      while not select.select([sys.stdin], [], [], 0.005)[0]:
          for _ in range(20 if len(producer) < 5000 else 0):
              producer.produce(sys.argv[2], key=str(sent % 16), value=str(sent), on_delivery=report)
              sent += 1
          producer.poll(0)
      producer.flush()
      print(acknowledged)
      """;

  @AutoClose private final KafkaTestCluster cluster = new KafkaTestCluster();
  private final Queue<Exception> failures = new ConcurrentLinkedQueue<>();

  private final class JavaFeed implements AutoCloseable {
    final String topic;
    final AtomicInteger acknowledged = new AtomicInteger();
    final KafkaProducer<String, String> producer =
        cluster.javaProducer(
            Map.of("request.timeout.ms", 3_000, "batch.size", 512, "delivery.timeout.ms", 300_000));
    int sent;

    JavaFeed(String topic) {
      this.topic = cluster.createTopic(topic);
    }

    void sendSome() {
      for (int i = 0; i < 200 && sent - acknowledged.get() < 5_000; i++, sent++) {
        var unused =
            producer.send(
                new ProducerRecord<>(topic, "" + sent % KEYS, "" + sent),
                (stored, failure) -> note(failure));
      }
    }

    @Override
    public void close() {
      producer.close();
    }

    private void note(@Nullable Exception failure) {
      if (failure == null) {
        acknowledged.incrementAndGet();
      } else {
        failures.add(failure);
      }
    }
  }

  @Test
  void everyRecordIsStoredOnceAndInItsKeysOrder() {
    DevClusterFixture brokers = cluster.brokers();
    Map<String, TestProcess> python =
        Stream.of("python", KafkaTestCluster.PYTHON_PARTITIONED)
            .collect(toMap(topic -> topic, this::startPythonFeed));
    var single = new JavaFeed("java");
    var partitioned = new JavaFeed(KafkaTestCluster.JAVA_PARTITIONED);
    List<JavaFeed> java = List.of(single, partitioned);

    try (single;
        partitioned) {
      sendUntilAllProgress(java, python.values());
      brokers.pause(0);
      sendUntilAllProgress(java, python.values());
      brokers.resume(0);
      for (int broker : List.of(1, 2)) {
        sendUntilAllProgress(java, python.values());
        brokers.kill(broker);
        sendUntilAllProgress(java, python.values());
        brokers.restart(broker);
      }
    }
    Map<String, Integer> sent = new HashMap<>();
    python.forEach(
        (topic, feed) -> sent.put(topic, Integer.valueOf(feed.finish().lines().getLast())));
    java.forEach(feed -> sent.put(feed.topic, feed.sent));

    assertThat(failures).isEmpty();
    sent.forEach(this::assertHoldsExactly);
  }

  private TestProcess startPythonFeed(String topic) {
    return cluster.start(
        KafkaTestCluster.PYTHON,
        "-c",
        PYTHON_FEED,
        cluster.listener(0),
        cluster.createTopic(topic));
  }

  /** It returns with records in flight, for the next fault to strike. */
  private void sendUntilAllProgress(List<JavaFeed> java, Collection<TestProcess> python) {
    List<BooleanSupplier> goals = new ArrayList<>();
    java.forEach(feed -> goals.add(goalFor(feed.acknowledged::get)));
    python.forEach(feed -> goals.add(goalFor(() -> progressOf(feed))));
    BooleanSupplier progressed =
        () -> {
          java.forEach(JavaFeed::sendSome);
          return goals.stream().allMatch(BooleanSupplier::getAsBoolean);
        };
    assertThat(Deadline.after(TestProcess.PATIENCE).await(progressed))
        .as(() -> failures + " " + python.stream().map(TestProcess::printed).toList())
        .isTrue();
  }

  private static BooleanSupplier goalFor(LongSupplier acknowledged) {
    long goal = acknowledged.getAsLong() + RECORDS_BETWEEN_FAULTS;
    return () -> acknowledged.getAsLong() >= goal;
  }

  private static long progressOf(TestProcess python) {
    return 1_000 * python.printed().lines().filter("progress"::equals).count();
  }

  private void assertHoldsExactly(String topic, int count) {
    Map<String, List<Integer>> stored =
        cluster.read(topic).stream()
            .collect(
                groupingBy(
                    record -> record.key().toUtf8(),
                    mapping(record -> Integer.valueOf(record.value().toUtf8()), toList())));
    assertThat(stored)
        .as(topic)
        .isEqualTo(
            IntStream.range(0, count).boxed().collect(groupingBy(number -> "" + number % KEYS)));
  }
}
