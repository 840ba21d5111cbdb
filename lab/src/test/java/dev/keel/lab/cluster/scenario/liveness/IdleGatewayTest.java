package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.InternalClient;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.runtime.rpc.HostBroker;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Clients leave a frozen broker for a gateway that has done nothing since it fetched a view. */
class IdleGatewayTest {
  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);

  @Test
  void itDoesNotWaitForTheLeaderThatItsOwnBrokerHasSeenReplaced() {
    cluster.createTopic("arrivals");
    SimBroker leader = cluster.leaderFor("arrivals");
    SimBroker host = cluster.othersThan(leader).getFirst();
    InternalClient gateway = cluster.newClient(List.of(host.address())).keel();
    gateway.runIn(new HostBroker(host.address(), () -> host.node().view()));
    cluster.await(gateway.clusterAdmin().view());

    leader.machine().pause();
    cluster.runFor(Duration.ofSeconds(1));
    Duration asked = cluster.world().now();
    cluster.await(gateway.producer().send("arrivals", "a", "a1"));

    assertThat(cluster.world().now().minus(asked)).isLessThan(Duration.ofMillis(300));
  }
}
