package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One broker is cut off and returns, and then another is cut off. */
class CutAfterAHealTest {
  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private final List<String> topics =
      IntStream.range(0, 6).mapToObj(i -> cluster.createTopic("t" + i).name().value()).toList();

  @ParameterizedTest(name = "{0} s after the heal")
  @ValueSource(ints = {15, 3, 2, 1})
  void producesResumeWithinTwoSeconds(int seconds) {
    publishToAll();
    List<SimBroker> brokers = cluster.brokers();
    cluster.isolate(brokers.get(0));
    publishToAll();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.world().heal();
    cluster.runFor(Duration.ofSeconds(seconds));
    publishToAll();

    Duration cut = cluster.world().now();
    cluster.isolate(brokers.get(1));
    publishToAll();

    assertThat(cluster.world().now().minus(cut)).as("the stall").isLessThan(Duration.ofSeconds(2));
  }

  private void publishToAll() {
    var producer = cluster.client().producer();
    topics.stream().map(topic -> producer.send(topic, "a", "a1")).toList().forEach(cluster::await);
  }
}
