package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every holder of a segment has once been lost, and its vnode then loses all its replicas. */
class ReturnedHolderTest {
  @Test
  void copiesThatHaveBeenAuditedSinceAreRecoveredEvenAfterARestart() {
    var vnode = new DoomedVnode(2);
    SimCluster cluster = vnode.cluster;
    cluster.createTopic(TOPIC);
    for (SimBroker broker : cluster.brokers()) {
      vnode.publish(TOPIC, "a1");
      vnode.lose(List.of(broker));
      broker.start();
      cluster.runFor(Duration.ofSeconds(40));
    }
    ClusterMap map = vnode.awaitRepair().view().map();
    List<SimBroker> replicas = map.replicasOf(vnode.id).stream().map(cluster::withDisk).toList();
    List<SimBroker> holders = vnode.rollUntil(TOPIC, on -> !replicas.containsAll(on));
    vnode.publish(TOPIC, "a2");

    replicas.forEach(broker -> broker.machine().cutPower());
    holders.stream().filter(holder -> !replicas.contains(holder)).forEach(SimBroker::restart);

    vnode.awaitLost(replicas);
    vnode.recover();

    cluster.publish(TOPIC, "a3");
    assertThat(new SkippingReader(cluster, TOPIC, Start.EARLIEST).eventsUpTo("a3")).contains("a2");
  }
}
