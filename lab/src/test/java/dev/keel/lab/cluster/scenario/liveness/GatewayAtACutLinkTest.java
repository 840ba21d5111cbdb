package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.runtime.rpc.HostBroker;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of three brokers, a topic's writer and one other cannot reach each other. */
class GatewayAtACutLinkTest {
  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayServesOrSendsItsClientsElsewhere(boolean atTheCut) {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    SimBroker writer = cluster.writerOf("arrivals");
    SimBroker farEnd = cluster.othersThan(writer).getFirst();
    SimBroker host = atTheCut ? farEnd : cluster.othersThan(writer).getLast();
    SimClient gateway = cluster.newClient(List.of(host.address()));
    gateway.keel().runIn(new HostBroker(host.address(), () -> host.node().view()));
    var producer = gateway.keel().producer();
    cluster.await(producer.send("arrivals", "a", "a2"));

    // A gateway has a machine of its own here, so it is given its broker's cut.
    cluster
        .world()
        .partition(
            List.of(writer.machine()),
            atTheCut ? List.of(farEnd.machine(), gateway.machine()) : List.of(farEnd.machine()));
    var send = producer.send("arrivals", "a", "a3");
    cluster.runFor(Duration.ofSeconds(10));

    boolean sendsClientsElsewhere = host.seemsCutOff() && host.whyNotReady().isPresent();
    if (!sendsClientsElsewhere) {
      assertThat(send).as("the record after the cut").isCompleted();
    }
  }
}
