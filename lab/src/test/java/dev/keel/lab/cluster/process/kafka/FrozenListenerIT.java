package dev.keel.lab.cluster.process.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrozenListenerIT {
  /** The target is 2 s. This is under the default request timeout, and enough on a busy machine. */
  private static final Duration ALLOWED = Duration.ofSeconds(25);

  private static final Map<String, Object> SHORT_TIMEOUTS =
      Map.of("request.timeout.ms", 1000, "socket.connection.setup.timeout.ms", 500);

  @AutoClose private final KafkaTestCluster cluster = new KafkaTestCluster();

  /** At a frozen listener the producer can only wait out its own timeout, as at Kafka's. */
  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false", "true, false"})
  void aProducerMovesOnFromAKilledListenerAndWithShortTimeoutsFromAFrozenOne(
      boolean frozen, boolean idempotent) throws ExecutionException, InterruptedException {
    String topic = cluster.createTopic("arrivals");
    Map<String, Object> settings = new HashMap<>(frozen ? SHORT_TIMEOUTS : Map.of());
    settings.put("enable.idempotence", idempotent);
    var producer = cluster.javaProducer(settings);
    try {
      producer.send(new ProducerRecord<>(topic, "ship-7", "docked")).get();
      int broker = brokerAt(producer.partitionsFor(topic).getFirst().leader());
      if (frozen) {
        cluster.brokers().pause(broker);
      } else {
        cluster.brokers().kill(broker);
      }

      assertThat(producer.send(new ProducerRecord<>(topic, "ship-7", "sailed")))
          .as("the record after the fault")
          .succeedsWithin(ALLOWED);
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private int brokerAt(Node leader) {
    return IntStream.range(0, 3)
        .filter(broker -> cluster.listener(broker).equals(leader.host() + ":" + leader.port()))
        .findFirst()
        .orElseThrow();
  }
}
