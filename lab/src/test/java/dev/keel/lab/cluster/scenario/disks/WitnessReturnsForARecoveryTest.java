package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.scenario.disks.LateRollback.TOPIC;
import static dev.keel.lab.cluster.scenario.disks.LateRollback.WHILE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.VnodeId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The witness of a late rollback returns only once no leader is left to correct what it has. */
class WitnessReturnsForARecoveryTest {
  private final LateRollback rollback = new LateRollback(3);
  private final SimCluster cluster = rollback.cluster;

  @ParameterizedTest(name = "with a survivor: {0}")
  @ValueSource(booleans = {true, false})
  void aDeletionThatWasTakenBackDeletesNothing(boolean survivor) {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    rollback.takeBack(
        () -> {
          cluster.await(cluster.admin().deleteTopic(TOPIC));
          cluster.runFor(WHILE);
        });

    publishAndRecover(survivor);

    assertThat(records()).containsSubsequence("a1", "live");
  }

  @ParameterizedTest(name = "with a survivor: {0}")
  @ValueSource(booleans = {true, false})
  void aNamesakeThatWasTakenBackIsListed(boolean survivor) {
    rollback.takeBack(
        () -> {
          cluster.createTopic("raises-the-layout-version");
          cluster.createTopic(TOPIC);
          cluster.publish(TOPIC, "taken-back");
        });
    cluster.createTopic(TOPIC);

    publishAndRecover(survivor);

    assertThat(records()).containsExactly("live");
    assertThat(rollback.recordsOf(rollback.awaitTail())).containsExactly("taken-back");
  }

  @ParameterizedTest(name = "with a survivor: {0}")
  @ValueSource(booleans = {true, false})
  void anExpiryThatWasTakenBackDeletesNoLaterRecord(boolean survivor) {
    cluster.createTopic(TOPIC);
    rollback.takeBack(
        () -> {
          cluster.await(
              cluster
                  .admin()
                  .alterTopic(TOPIC, old -> old.withRetention(TopicSettings.UNLIMITED, 4096)));
          for (int leaders = 0; leaders < 8; leaders++) {
            rollback.witness.restart();
            cluster.runFor(WHILE);
            rollback.roll(TOPIC);
            cluster.publish(TOPIC, "a" + Incompressible.text(8000));
            cluster.runFor(WHILE);
          }
        });

    publishAndRecover(survivor);

    assertThat(records()).containsExactly("live");
  }

  /** The cluster grows, and the record gets a copy on a broker that has no replica of the vnode. */
  private void publishAndRecover(boolean survivor) {
    for (int added = 0; added < 6; added++) {
      cluster.addBroker();
    }
    cluster.awaitStatus(status -> !rollback.replicasFor(TOPIC).contains(rollback.witness));
    cluster.runFor(Duration.ofMinutes(1));
    List<SimBroker> replicas = rollback.replicasFor(TOPIC);
    do {
      rollback.roll(TOPIC);
    } while (cluster.describe(TOPIC).ranges().getFirst().placement().replicas().stream()
        .map(cluster::withDisk)
        .allMatch(replicas::contains));
    cluster.publish(TOPIC, "live");
    cluster.runFor(WHILE);
    VnodeId vnode = rollback.map().ring().ownerOf(TOPIC);
    replicas.stream().limit(survivor ? 2 : 3).forEach(lost -> lost.machine().kill());
    rollback.witness.start();
    cluster.runFor(Duration.ofSeconds(30));
    if (cluster.awaitAnswer(cluster.admin()::clusterStatus, any -> true).root() == null) {
      cluster.await(cluster.admin().recoverRoot(true));
      rollback.witness.restart();
      cluster.runFor(Duration.ofSeconds(30));
    }
    cluster.awaitStatus(status -> status.view().vnodesWithoutMajority().contains(vnode));
    rollback.recover(vnode);
  }

  private List<String> records() {
    cluster.acceptPossibleGaps();
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}
