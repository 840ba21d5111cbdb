package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.Mark;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A holder and the vnode's survivor both miss a topic's deletion. */
class HolderOfADeletedTopicTest {
  /** Otherwise nothing marks it, and a later recovery can bring the topic back from it. */
  @Test
  @Reaches(Mark.TAIL_IS_ORPHANED)
  void itsCopyIsListedOnceItReturns() {
    var vnode = new DoomedVnode(2);
    SimCluster cluster = vnode.cluster;
    cluster.createTopic(TOPIC);
    List<SimBroker> holders =
        vnode.rollUntil(TOPIC, on -> Collections.disjoint(on, vnode.replicas()));
    vnode.publish(TOPIC, "a1");
    vnode.leaveSurvivorBehind();
    SimBroker away = holders.getLast();
    away.machine().kill();
    cluster.await(cluster.admin().deleteTopic(TOPIC));
    cluster.runFor(Duration.ofSeconds(2));
    vnode.loseMajority();
    vnode.awaitLost(List.of(away));
    vnode.recover();
    assertThat(cluster.await(cluster.admin().listTopics())).isEmpty();

    away.start();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(cluster.awaitStatus(ClusterStatus::isServing).orphanedTails())
        .as("tails")
        .singleElement()
        .matches(tail -> cluster.withDisk(tail.holder()).equals(away));
  }
}
