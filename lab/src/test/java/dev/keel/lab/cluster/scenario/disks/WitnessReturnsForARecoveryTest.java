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
import dev.keel.simulator.testing.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest(name = "with a survivor: {0}")
  @ValueSource(booleans = {true, false})
  void norIfNoCopyShowsThatHistory(boolean survivor) {
    takeBackAnExpiryOfAllTheWitnessHas();

    publishAndRecover(survivor);

    assertThat(records()).contains("live");
  }

  @Test
  @ExpectedToFail(bug = 304, with = "acknowledged")
  void norIfTheLiveNumbersHaveSincePassedThoseOfTheExpiry() {
    takeBackAnExpiryOfAllTheWitnessHas();

    publishAndRecover(
        false,
        () -> {
          for (int leaders = 0; leaders < 20; leaders++) {
            cluster.leaderFor(TOPIC).restart();
            cluster.runFor(WHILE);
            rollback.roll(TOPIC);
          }
          publishOutsideTheVnode("later");
        });

    assertThat(records()).as("acknowledged").contains("live");
  }

  /** The segment that the expiry leaves is on brokers that never return. */
  private void takeBackAnExpiryOfAllTheWitnessHas() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    List<SimBroker> ofRoot = addBrokers(2);
    List<SimBroker> others = addBrokers(3);
    ofRoot.forEach(away -> away.machine().kill());
    rollback.takeBack(
        () -> {
          for (int leaders = 0; leaders < 8; leaders++) {
            rollback.witness.restart();
            cluster.runFor(WHILE);
            cluster.publish(TOPIC, "a-expires");
            rollback.roll(TOPIC);
          }
          for (int rolls = 0; rolls < 12 && holders().contains(rollback.witness); rolls++) {
            rollback.roll(TOPIC);
            cluster.runFor(WHILE);
          }
          assertThat(holders()).doesNotContain(rollback.witness);
          cluster.await(
              cluster
                  .admin()
                  .alterTopic(TOPIC, old -> old.withRetention(1_000, TopicSettings.UNLIMITED)));
          cluster.runFor(Duration.ofMinutes(1));
          others.forEach(other -> other.machine().kill());
          ofRoot.forEach(SimBroker::start);
        });
    cluster.runFor(Duration.ofSeconds(30));
    cluster.await(cluster.admin().reviveTopic(TOPIC));
  }

  private List<SimBroker> addBrokers(int count) {
    List<SimBroker> added = Stream.generate(cluster::addBroker).limit(count).toList();
    cluster.runFor(Duration.ofSeconds(30));
    return added;
  }

  private List<SimBroker> holders() {
    return cluster.describe(TOPIC).ranges().getFirst().placement().replicas().stream()
        .map(cluster::withDisk)
        .toList();
  }

  private void publishAndRecover(boolean survivor) {
    publishAndRecover(survivor, () -> {});
  }

  /** The cluster grows, and the record gets a copy on a broker that has no replica of the vnode. */
  private void publishAndRecover(boolean survivor, Runnable between) {
    for (int added = 0; added < 6; added++) {
      cluster.addBroker();
    }
    cluster.awaitStatus(status -> !rollback.replicasFor(TOPIC).contains(rollback.witness));
    cluster.runFor(Duration.ofMinutes(1));
    publishOutsideTheVnode("live");
    between.run();
    cluster.runFor(WHILE);
    List<SimBroker> replicas = rollback.replicasFor(TOPIC);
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

  private void publishOutsideTheVnode(String value) {
    List<SimBroker> replicas = rollback.replicasFor(TOPIC);
    do {
      rollback.roll(TOPIC);
    } while (replicas.containsAll(holders()));
    cluster.publish(TOPIC, value);
  }

  private List<String> records() {
    cluster.acceptPossibleGaps();
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}
