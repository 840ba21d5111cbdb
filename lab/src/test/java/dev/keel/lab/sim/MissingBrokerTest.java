package dev.keel.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.produce.Producer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * A client that had no business with a broker when it froze need not find that out the slow way.
 */
class MissingBrokerTest {
  private final SimCluster cluster = new SimCluster(1);

  @Test
  void aProducerThatWasIdleGoesStraightToTheSuccessor() {
    Producer producer = cluster.newClient().keel().producer();
    for (int i = 0; i < 12; i++) {
      cluster.createTopic("berth-" + i);
      cluster.await(producer.send("berth-" + i, "a", "a0"));
    }
    cluster.writerOf("berth-0").machine().pause();
    cluster.runFor(Duration.ofSeconds(2));

    Duration start = cluster.world().now();
    cluster.await(producer.send("berth-0", "a", "a1"));

    assertThat(cluster.world().now().minus(start)).isLessThan(Duration.ofMillis(100));
  }
}
