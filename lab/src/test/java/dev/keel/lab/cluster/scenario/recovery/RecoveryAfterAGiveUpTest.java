package dev.keel.lab.cluster.scenario.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.RootRecoveryPlan;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three brokers of five fail. One is given up, and is running again when the root is recovered. */
class RecoveryAfterAGiveUpTest {
  @Test
  void theGivenUpDiskTakesNoPart() {
    var history = new GivenUpHistory(1);
    SimCluster cluster = history.cluster;
    history.createTopic();
    cluster.publish(GivenUpHistory.TOPIC, "a1");
    List<SimBroker> replicas = history.replicas();
    SimBroker givenUp = replicas.getFirst();
    List<SimBroker> emptied =
        List.of(
            replicas.get(1),
            cluster.brokers().stream()
                .filter(each -> !replicas.contains(each))
                .findFirst()
                .orElseThrow());
    givenUp.machine().kill();
    emptied.forEach(broker -> broker.machine().wipe());
    emptied.forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.giveUp(givenUp);
    givenUp.start();
    cluster.runFor(Duration.ofSeconds(10));

    RootRecoveryPlan plan = cluster.await(cluster.admin().recoverRoot(true));
    history.recover();

    assertThat(plan.silent()).containsExactly(givenUp.id());
    assertThat(cluster.readValues(GivenUpHistory.TOPIC, Start.EARLIEST)).containsExactly("a1");
  }
}
