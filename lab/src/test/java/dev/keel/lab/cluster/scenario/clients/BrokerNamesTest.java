package dev.keel.lab.cluster.scenario.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.GroupStatus;
import dev.keel.common.TopicSize;
import dev.keel.gateway.json.TopicJson;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.topic.TopicDescription;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Descriptions name brokers, never disks, whatever roster the client last saw. */
class BrokerNamesTest {
  private final SimCluster cluster = new SimCluster(1);
  private final ClusterAdmin admin = cluster.newClient().keel().clusterAdmin();

  @BeforeEach
  void seeTheFirstRoster() {
    cluster.createTopic("arrivals");
    cluster.await(cluster.client().join("billing", List.of("arrivals"), Start.EARLIEST));
    cluster.await(admin.view());
  }

  @Test
  void aCoordinatorOnANewDiskIsNamed() {
    cluster.brokers().forEach(this::replaceTheDiskOf);
    SimBroker coordinator = cluster.coordinatorOf("billing");

    GroupStatus status = cluster.await(admin.describeGroup("billing"));

    assertThat(status.coordinator()).isEqualTo(coordinator.id());
  }

  @Test
  void aReplicaOnANewDiskIsNamed() {
    replaceTheDiskOf(cluster.brokers().getFirst());

    TopicDescription topic = cluster.describe("arrivals");
    TopicJson.Range range =
        TopicJson.of(topic, new TopicSize(0, false), cluster.await(admin.viewFor(topic)))
            .ranges()
            .getFirst();

    assertThat(List.of(range.writer(), range.followers().getFirst(), range.followers().getLast()))
        .containsExactlyInAnyOrder("broker-0", "broker-1", "broker-2");
  }

  @Test
  void aDiskThatHasLeftTheRosterIsLeftOut() {
    TopicDescription before = cluster.describe("arrivals");
    replaceTheDiskOf(cluster.writerOf("arrivals"));

    TopicJson shown =
        TopicJson.of(before, new TopicSize(0, false), cluster.await(admin.clusterStatus()).view());

    assertThat(shown.ranges().getFirst().writer()).isNull();
  }

  private void replaceTheDiskOf(SimBroker broker) {
    broker.machine().wipe();
    broker.start();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }
}
