package dev.keel.lab.cluster.process.kafka;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Two idempotent producers, Kafka's own and librdkafka, number their records while every broker in
 * turn is frozen or killed. Each key must then hold exactly its numbers, in order.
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
              producer.produce('python', key=str(sent % 16), value=str(sent), on_delivery=report)
              sent += 1
          producer.poll(0)
      producer.flush()
      print(acknowledged)
      """;

  @AutoClose private final KafkaTestCluster cluster = new KafkaTestCluster();
  private final AtomicInteger acknowledged = new AtomicInteger();
  private final Queue<Exception> failures = new ConcurrentLinkedQueue<>();
  private int sent;

  @Test
  void everyRecordIsStoredOnceAndInItsKeysOrder() {
    cluster.createTopic("java");
    cluster.createTopic("python");
    DevClusterFixture brokers = cluster.brokers();
    TestProcess python =
        cluster.start(KafkaTestCluster.PYTHON, "-c", PYTHON_FEED, cluster.listener(0));

    try (var producer =
        cluster.javaProducer(
            Map.of(
                "request.timeout.ms", 3_000, "batch.size", 512, "delivery.timeout.ms", 300_000))) {
      sendUntilBothProgress(producer, python);
      brokers.pause(0);
      sendUntilBothProgress(producer, python);
      brokers.resume(0);
      for (int broker : List.of(1, 2)) {
        sendUntilBothProgress(producer, python);
        brokers.kill(broker);
        sendUntilBothProgress(producer, python);
        brokers.restart(broker);
      }
    }
    int sentByPython = Integer.parseInt(python.finish().lines().getLast());

    assertThat(failures).isEmpty();
    assertHoldsExactly("java", sent);
    assertHoldsExactly("python", sentByPython);
  }

  /** It returns with records in flight, for the next fault to strike. */
  private void sendUntilBothProgress(KafkaProducer<String, String> producer, TestProcess python) {
    int javaGoal = acknowledged.get() + RECORDS_BETWEEN_FAULTS;
    long pythonGoal = progressOf(python) + RECORDS_BETWEEN_FAULTS;
    BooleanSupplier progressed =
        () -> {
          for (int i = 0; i < 200 && sent - acknowledged.get() < 5_000; i++, sent++) {
            var unused =
                producer.send(
                    new ProducerRecord<>("java", "" + sent % KEYS, "" + sent),
                    (stored, failure) -> note(failure));
          }
          return acknowledged.get() >= javaGoal && progressOf(python) >= pythonGoal;
        };
    assertThat(Deadline.after(TestProcess.PATIENCE).await(progressed))
        .as(() -> failures + python.printed())
        .isTrue();
  }

  private void note(@Nullable Exception failure) {
    if (failure == null) {
      acknowledged.incrementAndGet();
    } else {
      failures.add(failure);
    }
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
        .isEqualTo(
            IntStream.range(0, count).boxed().collect(groupingBy(number -> "" + number % KEYS)));
  }
}
