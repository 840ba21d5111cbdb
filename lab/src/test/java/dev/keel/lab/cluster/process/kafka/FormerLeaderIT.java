package dev.keel.lab.cluster.process.kafka;

import static dev.keel.lab.cluster.process.kafka.RawKafkaClient.plain;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.io.IOException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FormerLeaderIT {
  @AutoClose private final KafkaTestCluster cluster = new KafkaTestCluster();

  @Test
  void batchesThatLayInAFrozenLeadersSocketAreRefusedAndItsConnectionEnds() throws IOException {
    String topic = cluster.createTopic("arrivals");
    try (var old = new RawKafkaClient(cluster.listener(0))) {
      assertThat(old.produce(topic, plain("a0")).answer()).isEqualTo(Errors.NONE);
      cluster.brokers().pause(0);
      try {
        old.produce(topic, plain("a1")).produce(topic, plain("a2"));
        assertThat(Deadline.after(TestProcess.PATIENCE).await(() -> storesAtSecondListener(topic)))
            .isTrue();
      } finally {
        cluster.brokers().resume(0);
      }

      assertThat(old.answersUntilClosed())
          .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER, Errors.NOT_LEADER_OR_FOLLOWER);
    }
    assertThat(cluster.values(topic)).containsExactly("a0", "a3");
  }

  private boolean storesAtSecondListener(String topic) {
    try (var next = new RawKafkaClient(cluster.listener(1))) {
      return next.produce(topic, plain("a3")).answer() == Errors.NONE;
    } catch (IOException dropped) {
      return false;
    }
  }
}
