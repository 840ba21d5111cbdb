package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tail that the audit has dismissed is not listed by a recovery whose survivor knows that. */
class ClearedTailAfterRecoveryTest {
  private final DoomedVnode vnode = new DoomedVnode(2);
  private final SimCluster cluster = vnode.cluster;

  /** The writer dies with a2 in hand, and its producer sends a2 again to the successor. */
  @BeforeEach
  void leaveATailAndLetTheAuditDismissIt() {
    cluster.createTopic(TOPIC);
    List<SimBroker> replicas =
        vnode.rollUntil(TOPIC, three -> Collections.disjoint(three, vnode.doomed));
    SimBroker writer = cluster.writerOf(TOPIC);
    Producer producer = cluster.client().producer();
    cluster.await(producer.send(TOPIC, "a", "a1"));
    cluster.runFor(Duration.ofMillis(100));
    List<SimBroker> followers = replicas.stream().filter(each -> !each.equals(writer)).toList();
    cluster.world().partition(List.of(writer.machine()), DoomedVnode.machinesOf(followers));
    var resent = producer.send(TOPIC, "a", "a2");
    cluster.runFor(Duration.ofMillis(100));
    writer.machine().kill();
    cluster.await(resent);
    cluster.runFor(Duration.ofSeconds(2));
    cluster.world().heal();
    writer.start();
    assertThat(listedRecords()).isEmpty();
  }

  @Test
  void notOfTheLastSealedSegment() {
    recoverAndFindNoTail();
  }

  @Test
  void norOfAnEarlierOne() {
    vnode.roll(TOPIC);
    cluster.runFor(Duration.ofSeconds(5));
    recoverAndFindNoTail();
  }

  private void recoverAndFindNoTail() {
    vnode.loseMajority();
    vnode.recover();
    List<String> listed = listedRecords();
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2");
    assertThat(listed).as("the records that are listed as orphaned").isEmpty();
  }

  private List<String> listedRecords() {
    cluster.runFor(Duration.ofSeconds(30));
    return vnode.awaitRepair().orphanedTails().stream()
        .map(tail -> cluster.await(cluster.admin().readOrphans(tail, tail.from())))
        .flatMap(records -> SimCluster.valuesOf(records).stream())
        .toList();
  }
}
