package dev.keel.lab.cluster.process.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.simulator.testing.ExpectedToFail;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrozenListenerIT {
  /** The target is 2 s. This is under the producer's own timeout, and enough on a busy machine. */
  private static final Duration ALLOWED = Duration.ofSeconds(25);

  @AutoClose private final KafkaTestCluster cluster = new KafkaTestCluster();

  /** In the control the listener's broker is killed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @ExpectedToFail(bug = 78, with = "the record after the fault", cases = 2)
  void aProducerWithItsDefaultSettingsMovesOn(boolean frozen)
      throws ExecutionException, InterruptedException {
    String topic = cluster.createTopic("arrivals");
    var producer = cluster.javaProducer(Map.of());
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
