package dev.keel.lab.cluster.process.kafka;

import static dev.keel.lab.cluster.process.kafka.RawKafkaClient.batch;
import static dev.keel.lab.cluster.process.kafka.RawKafkaClient.plain;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CutOffListenerIT {
  @AutoClose private final KafkaTestCluster cluster = new KafkaTestCluster();

  @Test
  void recordsWithoutAcknowledgmentsOutlastAShortCut() throws IOException {
    String topic = cluster.createTopic("arrivals");
    try (var client = new RawKafkaClient(cluster.listener(0)).withoutAcks();
        var other = new RawKafkaClient(cluster.listener(0))) {
      client.produce(topic, plain("before")).askForLeader();
      try {
        cluster.brokers().pause(1);
        cluster.brokers().pause(2);
        assertThat(other.produce(topic, batch(7, 0, "x")).isClosedByListener()).isTrue();
        client.produce(topic, plain("during"));
      } finally {
        cluster.brokers().resume(1);
        cluster.brokers().resume(2);
      }
      client.askForLeader(); // Its answer waits for the batch.
    }

    assertThat(cluster.values(topic)).containsSubsequence("before", "during");
  }

  /** An answer could only be that of a timeout, 8 s later. */
  @Test
  void aProducerThatWaitsForABrokerWhichIsCutOffIsSentElsewhere() throws IOException {
    String topic = cluster.createTopic("arrivals");
    try (RawKafkaClient client = new RawKafkaClient(cluster.listener(0))) {
      cluster.brokers().pause(1);
      cluster.brokers().pause(2);

      assertThat(client.produce(topic, batch(7, 0, "a-docked")).isClosedByListener()).isTrue();
      try (RawKafkaClient again = new RawKafkaClient(cluster.listener(0))) {
        assertThat(again.askForLeader()).isIn(cluster.listener(1), cluster.listener(2));
      }
    } finally {
      cluster.brokers().resume(1);
      cluster.brokers().resume(2);
    }
  }
}
