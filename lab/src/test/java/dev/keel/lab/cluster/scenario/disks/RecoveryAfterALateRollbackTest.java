package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.scenario.disks.LateRollback.TOPIC;
import static dev.keel.lab.cluster.scenario.disks.LateRollback.WHILE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * A witness that was given up is back with its history. Then a vnode is recovered from one replica.
 */
class RecoveryAfterALateRollbackTest {

  private final LateRollback rollback = new LateRollback(3);
  private final SimCluster cluster = rollback.cluster;

  RecoveryAfterALateRollbackTest() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    rollback.roll(TOPIC);
  }

  @Test
  void aRetentionThatWasTakenBackStaysSo() {
    takeBack(
        () ->
            cluster.await(cluster.admin().alterTopic(TOPIC, old -> old.withRetention(0, 100_000))));

    recover();

    assertThat(cluster.describe(TOPIC).settings()).isEqualTo(TopicSettings.DEFAULT);
  }

  @Test
  void aSegmentThatWasTakenBackStaysAnOrphanedTailThoughItHasTheHighestNumber() {
    takeBack(
        () -> {
          for (int leaders = 0; leaders < 4; leaders++) {
            rollback.witness.restart();
            cluster.runFor(WHILE);
            rollback.roll(TOPIC);
            cluster.publish(TOPIC, "a-taken-back");
          }
        });
    rollback.roll(TOPIC);
    cluster.publish(TOPIC, "a3");

    recover();

    cluster.acceptPossibleGaps();
    cluster.publish(TOPIC, "a4");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3", "a4");
    assertThat(cluster.awaitStatus(ClusterStatus::isServing).orphanedTails()).hasSize(4);
  }

  private void takeBack(Runnable firstHistory) {
    rollback.loseAndCatch(firstHistory, () -> cluster.publish(TOPIC, "a2"));
  }

  private void recover() {
    cluster.addBroker();
    cluster.addBroker();
    cluster.addBroker();
    cluster.runFor(Duration.ofSeconds(30));
    rollback.restored.machine().kill();
    rollback.bystander.machine().kill();
    rollback.recover();
  }
}
