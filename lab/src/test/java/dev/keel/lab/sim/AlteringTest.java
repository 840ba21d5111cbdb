package dev.keel.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AlteringTest {
  private final SimCluster cluster = new SimCluster(1);

  @Test
  void aWriterThatIsJustBeingOpenedLearnsTheNewSettings() {
    String topic =
        IntStream.range(0, 100)
            .mapToObj(i -> cluster.createTopic("topic-" + i).name().value())
            .filter(name -> !cluster.writerOf(name).equals(cluster.leaderFor(name)))
            .findFirst()
            .orElseThrow();
    cluster.pause(cluster.writerOf(topic), Duration.ofMillis(300));
    var first = cluster.client().producer().send(topic, "a", "a1");
    cluster.runFor(Duration.ofMillis(100));

    cluster.await(
        cluster
            .admin()
            .alterTopic(topic, settings -> settings.withSegments(1024, settings.segmentMillis())));
    cluster.await(first);
    cluster.publish(topic, "a".repeat(2000));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.describe(topic).sealedSegments()).isEqualTo(1);
  }
}
