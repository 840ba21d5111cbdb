package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.VnodeRecoveries;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.simulator.testing.ExpectedToFail;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long after a late rollback, a vnode loses all its replicas. Only copies tell of its history. */
class TwoHistoriesAndNoSurvivorTest {
  private static final String TOPIC = "arrivals";
  private static final Duration WHILE = Duration.ofSeconds(3);

  private final SimCluster cluster = new SimCluster(new World(3), 3, 1, StorageSettings.TINY);
  private final SimBroker witness = cluster.leaderFor(TOPIC);
  private final SimBroker restored = cluster.othersThan(witness).getFirst();
  private final SimBroker bystander = cluster.othersThan(witness).getLast();

  TwoHistoriesAndNoSurvivorTest() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    roll();
  }

  @ParameterizedTest(name = "with a later record: {0}")
  @ValueSource(booleans = {true, false})
  @ExpectedToFail(bug = 273, with = "[settings]", cases = 2)
  void aRetentionThatWasTakenBackStaysSo(boolean laterRecord) {
    takeBack(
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
    takeBack(
        () -> {
          for (int leaders = 0; leaders < 4; leaders++) {
            witness.restart();
            cluster.runFor(WHILE);
            roll();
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

  private void takeBack(Runnable firstHistory, Runnable secondHistory) {
    bystander.machine().kill();
    cluster.runFor(WHILE);
    Drive.Copy backup = restored.machine().drive().copy();
    firstHistory.run();
    witness.machine().kill();
    restored.machine().drive().restore(backup);
    restored.start();
    bystander.start();
    cluster.runFor(WHILE);
    secondHistory.run();
    witness.start();
    cluster.runFor(Duration.ofMinutes(1));
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  /** The cluster grows until the topic's vnode has left the witness, which keeps its copies. */
  private void recoverWithNoSurvivor() {
    for (int added = 0; added < 5; added++) {
      cluster.addBroker();
    }
    while (replicas().contains(witness)) {
      cluster.await(cluster.admin().splitAllVnodes());
      cluster.runFor(Duration.ofSeconds(30));
    }
    VnodeId vnode = map().ring().ownerOf(TOPIC);
    replicas().forEach(replica -> replica.machine().kill());
    cluster.awaitAnswer(cluster.admin()::freshView, view -> view.map().serving().size() == 5);
    VnodeRecoveries recoveries = cluster.admin().vnodeRecoveries();
    cluster.await(recoveries.carryOut(cluster.await(recoveries.plan(vnode))));
  }

  private List<SimBroker> replicas() {
    ClusterMap map = map();
    return map.replicasOf(map.ring().ownerOf(TOPIC)).stream().map(cluster::withDisk).toList();
  }

  private ClusterMap map() {
    return cluster.await(cluster.admin().freshView()).map();
  }

  private void roll() {
    var segment = cluster.describe(TOPIC).ranges().getFirst().id();
    cluster.await(
        RawClient.posingAsBroker(cluster)
            .send(cluster.leaderFor(TOPIC), new TopicRequest.Roll(new TopicName(TOPIC), segment)));
  }
}
