package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two brokers cannot reach each other, but the third reaches both, so every majority stands. */
class PartialPartitionTest {
  private static final Duration A_WHILE = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(1);
  private final SimBroker coordinator = cluster.coordinatorOf("billing");

  /** Neither its writer nor the leader of its vnode is the coordinator. */
  private final String topic =
      IntStream.range(0, 100)
          .mapToObj(i -> cluster.createTopic("topic-" + i).name().value())
          .filter(name -> !cluster.writerOf(name).equals(coordinator))
          .filter(name -> !cluster.leaderFor(name).equals(coordinator))
          .findFirst()
          .orElseThrow();

  @Test
  void aWriterCutOffFromTheCoordinatorStillDelivers() {
    var member = cluster.await(cluster.client().join("billing", List.of(topic), Start.EARLIEST));
    cutFromCoordinator(cluster.writerOf(topic));

    cluster.publish(topic, "a1");

    assertThat(SimCluster.valuesOf(cluster.await(member.poll(10, A_WHILE)).records()))
        .containsExactly("a1");
  }

  @Test
  void aCoordinatorCutOffFromTheTopicsLeaderStillAdmitsMembers() {
    cluster.publish(topic, "a1");
    cutFromCoordinator(cluster.leaderFor(topic));

    var member = cluster.await(cluster.client().join("billing", List.of(topic), Start.EARLIEST));

    assertThat(SimCluster.valuesOf(cluster.await(member.poll(10, A_WHILE)).records()))
        .containsExactly("a1");
  }

  private void cutFromCoordinator(SimBroker broker) {
    cluster.world().partition(List.of(broker.machine()), List.of(coordinator.machine()));
    cluster.runFor(Duration.ofSeconds(2));
  }
}
