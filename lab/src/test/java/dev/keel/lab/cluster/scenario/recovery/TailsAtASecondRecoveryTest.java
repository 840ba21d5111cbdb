package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.topic.OrphanedTail;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery makes a gap of a2, whose holders return. Then the vnode loses all its replicas. */
class TailsAtASecondRecoveryTest {
  private final DoomedVnode vnode = new DoomedVnode(2);
  private final SimCluster cluster = vnode.cluster;
  private final List<SimBroker> holders = vnode.replicas();

  TailsAtASecondRecoveryTest() {
    cluster.createTopic(TOPIC);
    vnode.rollUntil(TOPIC, holders::containsAll);
    vnode.publish(TOPIC, "a2");
    vnode.roll(TOPIC);
    vnode.rollUntil(TOPIC, on -> Collections.disjoint(on, holders));
    vnode.publish(TOPIC, "a3");
  }

  @Test
  void aRepublishedTailStaysATail() {
    vnode.loseAll();
    vnode.recover();
    holders.forEach(SimBroker::start);
    cluster.runFor(Duration.ofMinutes(1));
    republish();

    recoverWithNoSurvivor();

    assertThat(events()).containsOnlyOnce("a2").containsSubsequence("CURSOR_EXPIRED", "a3", "a2");
    assertThat(recordsOfATail()).containsExactly("a2");
  }

  @Test
  void evenIfItsHoldersNeverRestarted() {
    vnode.cutOff(holders);
    vnode.recover();
    cluster.world().heal();
    cluster.awaitStatus(status -> status.orphanedTails().size() == holders.size());
    republish();

    recoverWithNoSurvivor();

    assertThat(events()).containsOnlyOnce("a2");
  }

  @Test
  void aHolderThatReturnsTooLateForAnAuditPutsNothingBack() {
    vnode.loseAll();
    vnode.recover();
    holders.getFirst().start();
    republish();
    cluster
        .await(cluster.admin().listOrphans(TOPIC))
        .forEach(tail -> cluster.await(cluster.admin().discardOrphans(tail)));
    cluster.runFor(Duration.ofMinutes(1));
    List<SimBroker> second = replicas();
    vnode.lose(second.subList(0, 2));
    holders.getLast().start();
    cluster.runFor(Duration.ofSeconds(30));
    vnode.lose(second);
    holders.getLast().restart();
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(cluster.await(vnode.recoveries().plan(vnode.id)).survivor()).isNull();

    vnode.recover();

    assertThat(events()).containsOnlyOnce("a2").containsSubsequence("CURSOR_EXPIRED", "a3", "a2");
    assertThat(recordsOfATail()).containsExactly("a2");
  }

  private void republish() {
    vnode.publish(TOPIC, recordsOfATail().toArray(String[]::new));
  }

  private List<String> recordsOfATail() {
    OrphanedTail tail =
        cluster.awaitStatus(status -> !status.orphanedTails().isEmpty()).orphanedTails().getFirst();
    return SimCluster.valuesOf(cluster.await(cluster.admin().readOrphans(tail, tail.from())));
  }

  private List<SimBroker> replicas() {
    ClusterMap map = cluster.await(cluster.admin().freshView()).map();
    return map.replicasOf(vnode.id).stream().map(cluster::withDisk).toList();
  }

  private void recoverWithNoSurvivor() {
    vnode.lose(replicas());
    vnode.recover();
  }

  private List<String> events() {
    cluster.publish(TOPIC, "a-last");
    return new SkippingReader(cluster, TOPIC, Start.EARLIEST).eventsUpTo("a-last");
  }
}
