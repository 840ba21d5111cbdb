package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.scenario.disks.LateRollback.TOPIC;
import static dev.keel.lab.cluster.scenario.disks.LateRollback.WHILE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.result.Failure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A disk is restored while its only witness is down. The vnode is later recovered from one replica.
 */
class WitnessReturnsForARecoveryTest {
  private final LateRollback rollback = new LateRollback(3);
  private final SimCluster cluster = rollback.cluster;

  WitnessReturnsForARecoveryTest() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
  }

  @Test
  void aSurvivorThatNeverHeardOfTheRollbackHasTheOnlyHistory() {
    rollback.takeBack(() -> publishUnderThreeLeaders("a2"));
    assertThatNoSecondHistoryBegins();

    recoverFrom(rollback.witness);

    assertThat(recordsAfterOneMore()).containsExactly("a1", "a2", "a2", "a2", "a-last");
  }

  @Test
  void anExpiryThatTheRestoredDiskForgotDeletesNoLaterRecord() {
    rollback.takeBack(
        () -> {
          publishUnderThreeLeaders("a-expires");
          retainFor(1_000);
          cluster.runFor(Duration.ofMinutes(1));
          retainFor(TopicSettings.UNLIMITED);
          cluster.publish(TOPIC, "a2");
        });
    assertThatNoSecondHistoryBegins();

    recoverFrom(rollback.witness);

    assertThat(recordsAfterOneMore()).containsExactly("a2", "a-last");
  }

  @Test
  void aDeletionThatTheRestoredDiskForgotRemovesNoLaterTopic() {
    rollback.takeBack(
        () -> {
          publishUnderThreeLeaders("a-deleted");
          cluster.await(cluster.admin().deleteTopic(TOPIC));
          cluster.createTopic(TOPIC);
          cluster.publish(TOPIC, "a2");
        });
    assertThatNoSecondHistoryBegins();

    recoverFrom(rollback.witness);

    assertThat(recordsAfterOneMore()).containsExactly("a2", "a-last");
  }

  @Test
  void aSurvivorInATenureThatNothingAdmittedIsRecoveredFrom() {
    rollback.takeBack(() -> cluster.publish(TOPIC, "a2"));
    rollback.witness.machine().cutPower();

    recoverFrom(rollback.witness);

    assertThat(recordsAfterOneMore()).containsExactly("a1", "a2", "a-last");
  }

  @Test
  void aRecoveryFromTheRestoredDiskTellsReadersOfTheGap() {
    rollback.takeBack(() -> cluster.publish(TOPIC, "a2"));

    recoverFrom(rollback.restored);

    assertThatExceptionOfType(KeelException.class)
        .isThrownBy(() -> cluster.read(TOPIC, Start.EARLIEST))
        .extracting(KeelException::code)
        .isEqualTo(ErrorCode.POSSIBLE_GAP);
    assertThat(recordsAfterOneMore()).containsExactly("a1", "a-last");
  }

  private void publishUnderThreeLeaders(String value) {
    for (int leaders = 0; leaders < 3; leaders++) {
      rollback.witness.restart();
      cluster.runFor(WHILE);
      cluster.publish(TOPIC, value);
      rollback.roll(TOPIC);
    }
  }

  private void retainFor(long millis) {
    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, old -> old.withRetention(millis, TopicSettings.UNLIMITED)));
  }

  private void assertThatNoSecondHistoryBegins() {
    SimClient client = cluster.newClient();
    assertThat(cluster.awaitFailure(client.keel().producer().send(TOPIC, "a", "a-forked")))
        .matches(Failure::isRefusal, "is a refusal");
    client.machine().kill();
  }

  private void recoverFrom(SimBroker survivor) {
    cluster.othersThan(survivor).forEach(lost -> lost.machine().wipe());
    cluster.brokers().forEach(SimBroker::restart);
    cluster.runFor(Duration.ofSeconds(20));
    cluster.await(cluster.admin().recoverRoot(true));
    rollback.recover();
  }

  private List<String> recordsAfterOneMore() {
    cluster.publish(TOPIC, "a-last");
    cluster.acceptPossibleGaps();
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}
