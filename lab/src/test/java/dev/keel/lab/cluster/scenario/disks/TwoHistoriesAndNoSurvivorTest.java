package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.scenario.disks.LateRollback.TOPIC;
import static dev.keel.lab.cluster.scenario.disks.LateRollback.WHILE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.VnodeId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A witness that was given up is back with its tails. Then their vnode loses all its replicas. */
class TwoHistoriesAndNoSurvivorTest {

  private final LateRollback rollback = new LateRollback(3);
  private final SimCluster cluster = rollback.cluster;

  @ParameterizedTest(name = "with a later record: {0}")
  @ValueSource(booleans = {true, false})
  void aRetentionThatWasTakenBackStaysSo(boolean laterRecord) {
    createTopic();
    rollback.loseAndCatch(
        () ->
            cluster.await(cluster.admin().alterTopic(TOPIC, old -> old.withRetention(0, 100_000))),
        () -> publishIf(laterRecord));

    recoverWithNoSurvivor();

    assertThat(cluster.describe(TOPIC).settings()).as("settings").isEqualTo(TopicSettings.DEFAULT);
  }

  @ParameterizedTest(name = "with a later record: {0}")
  @ValueSource(booleans = {true, false})
  void segmentsThatWereTakenBackStayOrphanedTails(boolean laterRecord) {
    createTopic();
    rollback.loseAndCatch(
        () -> {
          for (int leaders = 0; leaders < 4; leaders++) {
            rollback.witness.restart();
            cluster.runFor(WHILE);
            rollback.roll(TOPIC);
            cluster.publish(TOPIC, "a-taken-back");
          }
        },
        () -> publishIf(laterRecord));

    recoverWithNoSurvivor();

    cluster.acceptPossibleGaps();
    cluster.publish(TOPIC, "a3");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST))
        .as("records")
        .isEqualTo(laterRecord ? List.of("a1", "a2", "a3") : List.of("a1", "a3"));
    cluster.awaitStatus(status -> status.orphanedTails().size() == 4);
  }

  @ParameterizedTest(name = "its segment has an earlier record: {0}")
  @ValueSource(booleans = {true, false})
  void theEndOfASegmentThatWasTakenBackStaysAnOrphanedTail(boolean earlierRecord) {
    createTopic();
    publishIf(earlierRecord);
    rollback.loseAndCatch(() -> cluster.publish(TOPIC, "a-taken-back"), () -> {});

    recoverWithNoSurvivor();

    cluster.acceptPossibleGaps();
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST))
        .contains("a1")
        .doesNotContain("a-taken-back");
    assertThat(rollback.recordsOf(rollback.awaitTail())).containsExactly("a-taken-back");
  }

  @Test
  void theEndOfASegmentIsListedIfItsHolderReturnsOnlyAfterTheRecovery() {
    createTopic();
    cluster.publish(TOPIC, "a2");
    rollback.lose(() -> cluster.publish(TOPIC, "a-taken-back"));
    cluster.publish(TOPIC, "a3");
    recoverWithNoSurvivor();

    rollback.witness.start();

    var tail = rollback.awaitTail();
    assertThat(rollback.recordsOf(tail)).containsExactly("a-taken-back");
    cluster.await(cluster.admin().discardOrphans(tail));
    cluster.awaitStatus(
        status ->
            status.orphanedTails().isEmpty()
                && status.view().map().serving().stream()
                    .anyMatch(broker -> broker.id().equals(rollback.witness.id())));
  }

  @Test
  void aTopicThatWasTakenBackStaysAnOrphanedTail() {
    rollback.loseAndCatch(
        () -> {
          cluster.createTopic(TOPIC);
          cluster.publish(TOPIC, "a-taken-back");
        },
        () -> {});

    recoverWithNoSurvivor();

    assertThat(cluster.await(cluster.admin().listTopics())).doesNotContain(TOPIC);
    assertThat(rollback.recordsOf(rollback.awaitTail())).containsExactly("a-taken-back");
  }

  private void createTopic() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    rollback.roll(TOPIC);
  }

  private void publishIf(boolean wanted) {
    if (wanted) {
      cluster.publish(TOPIC, "a2");
    }
  }

  /** The cluster grows so that the topic's vnode can be lost and its records kept. */
  private void recoverWithNoSurvivor() {
    for (int added = 0; added < 6; added++) {
      cluster.addBroker();
    }
    while (rollback.replicasFor(TOPIC).contains(rollback.witness)) {
      cluster.await(cluster.admin().splitAllVnodes());
      cluster.runFor(Duration.ofSeconds(30));
    }
    VnodeId vnode = rollback.map().ring().ownerOf(TOPIC);
    rollback.replicasFor(TOPIC).forEach(replica -> replica.machine().kill());
    cluster.runFor(Duration.ofSeconds(30));
    if (cluster.awaitStatus(any -> true).root() == null) {
      cluster.await(cluster.admin().recoverRoot(true));
    }
    cluster.runFor(Duration.ofSeconds(30));
    rollback.recover(vnode);
  }
}
