package dev.keel.lab.cluster.scenario.access;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.disks.Backup;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker that has not passed its check has a revocation, which may have been taken back. */
class TokensOfAStartingBrokerTest {
  private final SecuredCluster secured = new SecuredCluster(3);
  private final SimCluster cluster = secured.cluster;
  private final List<SimBroker> three = cluster.brokers();
  private final String token = secured.create("feed", "admin:cluster");

  TokensOfAStartingBrokerTest() {
    cluster.runFor(SecuredCluster.SPREAD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTokenThatARestoreBringsBackWorks(boolean oneCopyIsLate) {
    Backup backup = Backup.of(cluster);
    cluster.runFor(ofSeconds(10));
    secured.revoke("feed");
    cluster.runFor(SecuredCluster.SPREAD);
    SimBroker late = three.getLast();
    if (oneCopyIsLate) {
      late.allowToStop();
      late.machine().kill();
      cluster.othersThan(late).forEach(backup::putBack);
      three.forEach(SimBroker::start);
      cluster.runUntil(() -> late.whyStopped().isPresent());
      backup.putBack(late);
      late.start();
    } else {
      backup.restore();
    }
    cluster.runFor(ofSeconds(15));

    assertThat(cluster.await(secured.tokens().list())).hasSize(1);
    assertThat(three)
        .as("a listed token")
        .allMatch(broker -> secured.answerOf(broker, token) == null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBrokerThatWasAwayHearsFromThePeerThatLetsItStart(boolean peerIsStarting) {
    SimBroker away = three.getFirst();
    away.machine().kill();
    cluster.runFor(ofSeconds(5));
    secured.revoke("feed");
    cluster.runFor(ofSeconds(1));
    three.forEach(broker -> broker.machine().kill());
    SimBroker peer = three.getLast();
    if (peerIsStarting) {
      secured.keepStarting(peer, () -> !three.get(1).machine().isRunning());
    }

    away.start();
    cluster.runFor(ofSeconds(12));
    peer.start();
    cluster.runFor(ofSeconds(15));

    assertThat(away.whyNotReady()).isEmpty();
    assertThat(secured.answerOf(away, token))
        .as("a revoked token")
        .isEqualTo(peerIsStarting ? ErrorCode.UNAVAILABLE : ErrorCode.UNAUTHENTICATED);

    three.get(1).start();
    cluster.runFor(ofSeconds(5));
    assertThat(secured.answerOf(away, token)).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void aNewTokenWorksThoughAMissedBrokerHasRevokedItsId() {
    Backup backup = Backup.of(cluster);
    cluster.runFor(ofSeconds(10));
    secured.create("leaked", "admin:cluster");
    secured.revoke("leaked");
    cluster.runFor(SecuredCluster.SPREAD);
    SimBroker missed = three.getLast();
    missed.allowToStop();
    missed.machine().kill();
    List<SimBroker> restored = cluster.othersThan(missed);
    restored.forEach(backup::putBack);
    restored.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(5));
    cluster.giveUp(missed);
    String fresh = secured.create("fresh", "admin:cluster");

    cluster.pause(restored.getLast(), ofSeconds(1)); // So its check takes a while.
    missed.start();
    cluster.runFor(ofSeconds(10));

    assertThat(restored).allMatch(broker -> secured.answerOf(broker, fresh) == null);
    cluster.runUntil(() -> missed.timesQuarantined() > 0);
    cluster.runFor(ofSeconds(10));
    assertThat(three).allMatch(broker -> secured.answerOf(broker, fresh) == null);
  }

  /** The missed broker has passed its check long ago, and it is the copy that has not. */
  @Test
  void aCopyThatWasStartedTooEarlyKeepsItsTokens() {
    Backup backup = Backup.of(cluster);
    cluster.runFor(ofSeconds(10));
    secured.revoke("feed");
    cluster.runFor(SecuredCluster.SPREAD);
    SimBroker missed = three.getLast();
    SimBroker early = three.get(1);
    early.allowToStop();
    cluster.othersThan(missed).forEach(backup::putBack);

    three.getFirst().start();
    cluster.runUntil(() -> three.getFirst().whyNotReady().isEmpty());
    missed.machine().slowTasksBy(ofMillis(5)); // So gossip is saved before the verdict comes.
    early.start();
    cluster.runUntil(() -> early.whyStopped().isPresent());

    missed.machine().slowTasksBy(Duration.ZERO);
    cluster.othersThan(early).forEach(backup::putBack);
    three.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(15));

    assertThat(three).allMatch(broker -> secured.answerOf(broker, token) == null);
  }
}
