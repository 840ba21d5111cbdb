package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SilentWriterTest {
  /** More than one link's patience and a seal, and less than the patience of two in a row. */
  private static final Duration ONE_SILENCE = Duration.ofSeconds(1);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLeaderThatHasAlreadyMissedTheWriterReplacesItAtTheFirstComplaint(long seed) {
    SimCluster cluster = new SimCluster(seed);
    String topic = topicWrittenAwayFromItsLeader(cluster);
    var producer = cluster.client().producer();
    cluster.await(producer.send(topic, "a", "a0"));
    cluster.writerOf(topic).machine().cutPower();
    Duration start = cluster.world().now();

    cluster.await(producer.send(topic, "a", "a1"));

    assertThat(cluster.world().now().minus(start)).isLessThan(ONE_SILENCE);
  }

  private static String topicWrittenAwayFromItsLeader(SimCluster cluster) {
    for (int i = 0; i < 20; i++) {
      String topic = "berth-" + i;
      cluster.createTopic(topic);
      if (!cluster.writerOf(topic).equals(cluster.leaderFor(topic))) {
        return topic;
      }
    }
    throw new AssertionError("Every topic is written by its leader.");
  }
}
