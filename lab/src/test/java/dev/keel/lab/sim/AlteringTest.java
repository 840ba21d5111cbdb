package dev.keel.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.topic.TopicSettings;
import dev.keel.simulator.Machine;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AlteringTest {
  private final SimCluster cluster = new SimCluster(1);

  @Test
  void changesMadeAtOnceAreAllKept() {
    cluster.createTopic("arrivals");

    IntStream.range(0, 5)
        .mapToObj(
            i ->
                cluster
                    .newClient()
                    .keel()
                    .admin()
                    .alterTopic(
                        "arrivals",
                        old -> old.withSegments(old.segmentBytes() + 1, old.segmentMillis())))
        .toList()
        .forEach(cluster::await);

    assertThat(cluster.describe("arrivals").settings().segmentBytes())
        .isEqualTo(TopicSettings.DEFAULT.segmentBytes() + 5);
  }

  @Test
  void aChangeWhoseAnswerIsLostIsMadeOnce() {
    cluster.createTopic("arrivals");
    SimClient client = cluster.newClient();
    Machine leader = cluster.leaderFor("arrivals").machine();

    var altered =
        client
            .keel()
            .admin()
            .alterTopic(
                "arrivals",
                old -> {
                  cluster.world().cut(leader, client.machine());
                  return old.withSegments(old.segmentBytes() + 1, old.segmentMillis());
                });
    cluster.runFor(Duration.ofSeconds(2));
    cluster.world().heal();

    assertThat(cluster.await(altered).settings().segmentBytes())
        .isEqualTo(TopicSettings.DEFAULT.segmentBytes() + 1);
  }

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
