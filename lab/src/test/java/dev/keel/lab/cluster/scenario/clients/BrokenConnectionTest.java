package dev.keel.lab.cluster.scenario.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokenConnectionTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCallGoesOnOnceItsLeaderIsDialledAgainThoughTheLookUpWentToADeadReplica(int dead) {
    SimCluster cluster = new SimCluster(1);
    cluster.createTopic("arrivals");
    SimClient client = cluster.newClient();
    SimBroker leader = cluster.coordinatorOf("arrivals");
    cluster.await(client.keel().clusterAdmin().describeTopic("arrivals"));
    Duration cut = cluster.world().now();

    cluster.othersThan(leader).get(dead).machine().cutPower();
    cluster.world().breakConnections(client.machine(), leader.machine());
    cluster.await(client.keel().clusterAdmin().describeTopic("arrivals"));

    assertThat(cluster.world().now().minus(cut)).isLessThan(Duration.ofMillis(200));
  }
}
