package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.scenario.disks.LateRollback.TOPIC;
import static dev.keel.lab.cluster.scenario.disks.LateRollback.WHILE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.simulator.testing.ExpectedToFail;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long after a late rollback, a vnode loses all its replicas. Only copies tell of its history. */
class TwoHistoriesAndNoSurvivorTest {

  private final LateRollback rollback = new LateRollback(3);
  private final SimCluster cluster = rollback.cluster;

  TwoHistoriesAndNoSurvivorTest() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    rollback.roll(TOPIC);
  }

  @ParameterizedTest(name = "with a later record: {0}")
  @ValueSource(booleans = {true, false})
  @ExpectedToFail(bug = 273, with = "[settings]", cases = 2)
  void aRetentionThatWasTakenBackStaysSo(boolean laterRecord) {
    rollback.takeBackAndCatch(
        () ->
            cluster.await(cluster.admin().alterTopic(TOPIC, old -> old.withRetention(0, 100_000))),
        () -> {
          if (laterRecord) {
            cluster.publish(TOPIC, "a2");
          }
        });

    recoverWithNoSurvivor();

    assertThat(cluster.describe(TOPIC).settings()).as("settings").isEqualTo(TopicSettings.DEFAULT);
  }

  @Test
  void segmentsThatWereTakenBackStayOrphanedTails() {
    rollback.takeBackAndCatch(
        () -> {
          for (int leaders = 0; leaders < 4; leaders++) {
            rollback.witness.restart();
            cluster.runFor(WHILE);
            rollback.roll(TOPIC);
            cluster.publish(TOPIC, "a-taken-back");
          }
        },
        () -> cluster.publish(TOPIC, "a2"));

    recoverWithNoSurvivor();

    cluster.acceptPossibleGaps();
    cluster.publish(TOPIC, "a3");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST))
        .as("records")
        .containsExactly("a1", "a2", "a3");
    cluster.awaitStatus(status -> status.orphanedTails().size() == 4);
  }

  /** The cluster grows until the topic's vnode has left the witness, which keeps its copies. */
  private void recoverWithNoSurvivor() {
    rollback.awaitRepair();
    for (int added = 0; added < 5; added++) {
      cluster.addBroker();
    }
    while (rollback.replicasFor(TOPIC).contains(rollback.witness)) {
      cluster.await(cluster.admin().splitAllVnodes());
      cluster.runFor(Duration.ofSeconds(30));
    }
    VnodeId vnode = rollback.map().ring().ownerOf(TOPIC);
    rollback.replicasFor(TOPIC).forEach(replica -> replica.machine().kill());
    cluster.awaitAnswer(cluster.admin()::freshView, view -> view.map().serving().size() == 5);
    rollback.recover(vnode);
  }
}
