package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The links between brokers have room for the load, but not for the padding of their pings. */
class NarrowLinksTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(4, 3, StorageSettings.DEFAULT);

  @ParameterizedTest(name = "{0} bytes a second on each connection")
  @ValueSource(ints = {4_000, 50_000})
  void aLightLoadIsNotHeldUp(int bytesPerSecond) {
    cluster.createTopic(TOPIC);
    Producer producer = cluster.client().producer();
    cluster.await(producer.send(TOPIC, "a", "first"));

    narrowLinksTo(bytesPerSecond);

    for (int i = 0; i < 15; i++) {
      var sent = producer.send(TOPIC, "a", "small");
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(sent).as("the wait for an acknowledgment").isCompleted();
    }
  }

  @Test
  void theRarerPaddingStillFindsABlackHole() {
    narrowLinksTo(4_000);
    cluster.runFor(Duration.ofSeconds(10));
    SimBroker victim = cluster.brokers().getFirst();
    assertThat(victim.whyNotReady()).isEmpty();

    for (SimBroker other : cluster.othersThan(victim)) {
      cluster.world().dropPacketsOver(1400, other.machine(), victim.machine());
    }
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(victim.whyNotReady()).contains(ErrorCode.MINORITY);
  }

  private void narrowLinksTo(int bytesPerSecond) {
    for (SimBroker broker : cluster.brokers()) {
      for (SimBroker other : cluster.othersThan(broker)) {
        cluster.world().setSpeed(broker.machine(), other.machine(), bytesPerSecond);
      }
    }
  }
}
