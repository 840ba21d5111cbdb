package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.admin.VnodeRecoveries;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Long after a late rollback, a vnode is recovered from its witness, which has both histories. */
class RecoveryAfterALateRollbackTest {
  private static final String TOPIC = "arrivals";
  private static final Duration WHILE = Duration.ofSeconds(3);

  private final SimCluster cluster = new SimCluster(new World(3), 3, 1, StorageSettings.TINY);
  private final SimBroker witness = cluster.leaderFor(TOPIC);
  private final SimBroker restored = cluster.othersThan(witness).getFirst();
  private final SimBroker bystander = cluster.othersThan(witness).getLast();

  RecoveryAfterALateRollbackTest() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    roll();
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
            witness.restart();
            cluster.runFor(WHILE);
            roll();
            cluster.publish(TOPIC, "a-taken-back");
          }
        });
    roll();
    cluster.publish(TOPIC, "a3");

    recover();

    cluster.acceptPossibleGaps();
    cluster.publish(TOPIC, "a4");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3", "a4");
    assertThat(cluster.awaitStatus(ClusterStatus::isServing).orphanedTails()).hasSize(4);
  }

  private void takeBack(Runnable firstHistory) {
    bystander.machine().kill();
    cluster.runFor(WHILE);
    Drive.Copy backup = restored.machine().drive().copy();
    firstHistory.run();
    witness.machine().kill();
    restored.machine().drive().restore(backup);
    restored.start();
    bystander.start();
    cluster.runFor(WHILE);
    cluster.publish(TOPIC, "a2");
    witness.start();
    cluster.runFor(Duration.ofMinutes(1));
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  private void recover() {
    cluster.addBroker();
    cluster.addBroker();
    cluster.runFor(Duration.ofSeconds(30));
    restored.machine().kill();
    bystander.machine().kill();
    VnodeId vnode =
        cluster
            .awaitStatus(status -> !status.view().vnodesWithoutMajority().isEmpty())
            .view()
            .vnodesWithoutMajority()
            .getFirst();
    VnodeRecoveries recoveries = cluster.admin().vnodeRecoveries();
    cluster.await(recoveries.carryOut(cluster.await(recoveries.plan(vnode))));
  }

  private void roll() {
    var segment = cluster.describe(TOPIC).ranges().getFirst().id();
    cluster.await(
        RawClient.posingAsBroker(cluster)
            .send(cluster.leaderFor(TOPIC), new TopicRequest.Roll(new TopicName(TOPIC), segment)));
  }
}
