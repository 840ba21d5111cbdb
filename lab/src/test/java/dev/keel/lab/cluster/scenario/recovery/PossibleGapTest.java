package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.Cursor;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who is told that a recovery may have given up the last records of a range, and for how long. */
class PossibleGapTest {
  private static final String TOLD = "POSSIBLE_GAP";

  private final DoomedVnode vnode = new DoomedVnode(2, 11);
  private final SimCluster cluster = vnode.cluster;
  private Cursor before;
  private Instant beforeTheLoss;

  @BeforeEach
  void loseTheLastRecord() {
    cluster.createTopic(TOPIC);
    vnode.rollUntil(TOPIC, replicas -> Collections.disjoint(replicas, vnode.replicas()));
    vnode.publish(TOPIC, "a1");
    before = cluster.read(TOPIC, Start.EARLIEST).cursor();
    beforeTheLoss = now();
    vnode.leaveSurvivorBehind();
    List<SimBroker> holders =
        vnode.rollUntil(
            TOPIC,
            replicas -> replicas.containsAll(vnode.doomed) && !replicas.contains(vnode.survivor));
    vnode.publish(TOPIC, "a2");
    vnode.lose(holders);
    vnode.recover();
  }

  @Test
  void aStartFromBeforeItIsToldAndOneFromAfterIsNot() {
    var latest = new SkippingReader(cluster, TOPIC, Start.LATEST);
    Instant afterwards = now();
    cluster.publish(TOPIC, "a3");

    assertThat(eventsFrom(Start.EARLIEST, "a3")).containsExactly("a1", TOLD, "a3");
    assertThat(eventsFrom(Start.from(before), "a3")).containsExactly(TOLD, "a3");
    assertThat(eventsFrom(Start.at(beforeTheLoss), "a3")).containsExactly(TOLD, "a3");
    assertThat(eventsFrom(Start.at(afterwards), "a3")).containsExactly("a3");
    assertThat(latest.eventsUpTo("a3")).containsExactly("a3");
  }

  @Test
  void theNextRecoveryFindsItInTheDescriptors() {
    List<SimBroker> next =
        cluster.await(cluster.admin().freshView()).map().replicasOf(vnode.id).stream()
            .map(cluster::withDisk)
            .toList();
    vnode.rollUntil(TOPIC, replicas -> Collections.disjoint(replicas, next));
    vnode.publish(TOPIC, "a3");
    vnode.awaitRepair();

    vnode.lose(next);
    vnode.recover();

    assertThat(eventsFrom(Start.from(before), "a3")).startsWith(TOLD, "a3");
  }

  @Test
  void onceRetentionHasPassedItOnlyAnOldCursorIsTold() {
    cluster.publish(TOPIC, "a3");
    retain(5000);
    cluster.runFor(Duration.ofSeconds(20));
    retain(TopicSettings.UNLIMITED);
    cluster.publish(TOPIC, "a4");

    assertThat(eventsFrom(Start.EARLIEST, "a4")).containsExactly("a4");
    assertThat(eventsFrom(Start.from(before), "a4")).containsExactly("CURSOR_EXPIRED", "a4");
  }

  private void retain(long millis) {
    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, old -> old.withRetention(millis, TopicSettings.UNLIMITED)));
  }

  private List<String> eventsFrom(Start start, String last) {
    return new SkippingReader(cluster, TOPIC, start).eventsUpTo(last);
  }

  private Instant now() {
    return Instant.ofEpochMilli(cluster.world().wallMillis());
  }
}
