package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.wire.DataRequest.DeleteCopy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One broker has a deletion that an operator has given up, and no copy has a later term. */
class DeletionOfAnotherHistoryTest {
  private final DoomedVnode vnode = new DoomedVnode(2);
  private final SimCluster cluster = vnode.cluster;

  DeletionOfAnotherHistoryTest() {
    var deletion = DeleteCopy.ofTopic(cluster.createTopic(TOPIC).id(), new Term(10_000));
    List<SimBroker> holders =
        vnode.rollUntil(TOPIC, on -> Collections.disjoint(on, vnode.replicas()));
    vnode.publish(TOPIC, "a1");
    SimBroker witness =
        cluster.brokers().stream()
            .filter(each -> !holders.contains(each) && !vnode.replicas().contains(each))
            .findFirst()
            .orElseThrow();
    cluster.await(RawClient.posingAsBroker(cluster).send(witness, deletion));
  }

  @ParameterizedTest(name = "with a survivor: {0}")
  @ValueSource(booleans = {true, false})
  void aRecoveryDestroysNoRecord(boolean survivor) {
    vnode.lose(survivor ? vnode.doomed : vnode.replicas());
    vnode.recover();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(cluster.awaitStatus(ClusterStatus::isServing).orphanedTails())
        .flatMap(
            tail ->
                SimCluster.valuesOf(cluster.await(cluster.admin().readOrphans(tail, tail.from()))))
        .containsExactly("a1", "a1", "a1");
  }
}
