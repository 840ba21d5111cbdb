package dev.keel.lab.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a full device, the space for every write comes out of the reserve, which costs an fsync. */
class FullClusterStallTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void fullDisksWithSlowFsyncsKeepTheirLeadersAndServeReads(long seed) {
    SimCluster cluster = new SimCluster(seed);
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1", "b1");
    for (SimBroker broker : cluster.brokers()) {
      broker.machine().drive().setUsualFlush(Duration.ofMillis(3), Duration.ofMillis(30));
    }

    new FullClusterCheck(cluster).run();

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "b1");
    assertThat(cluster.awaitStatus(ClusterStatus::isServing).vnodes())
        .as("the first election, the restart's, and two transfers at most")
        .allMatch(vnode -> vnode.leader().term().value() <= 4);
  }
}
