package dev.keel.lab.cluster.scenario.access;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.disks.Backup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker that is missed in a restore knows of tokens and revocations that were taken back. */
class TokensAfterARestoreTest {
  private final SecuredCluster secured = new SecuredCluster(3);
  private final SimCluster cluster = secured.cluster;
  private final List<SimBroker> three = cluster.brokers();
  private final Backup backup = Backup.of(cluster);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterBrokerSpreadsNone(boolean keepsRunning) {
    SimBroker missed = cluster.addBroker();
    missed.allowToStop();
    String takenBack = createOneAndRevokeAnother();
    if (!keepsRunning) {
      missed.machine().kill();
    }

    backup.restore();
    cluster.runFor(ofSeconds(5));
    if (!keepsRunning) {
      three.getLast().machine().pause(); // So its check takes a while.
      missed.start();
      cluster.runFor(ofSeconds(1));
      three.getLast().machine().resume();
    }

    assertThatOnlyNewTokensWork(takenBack);
  }

  @Test
  void norDoesOneWhoseCopyWasNotPutBack() {
    String takenBack = createOneAndRevokeAnother();
    SimBroker missed = three.getLast();
    missed.allowToStop();
    missed.machine().kill();
    cluster.othersThan(missed).forEach(backup::putBack);

    three.forEach(SimBroker::start);
    cluster.runUntil(() -> missed.whyStopped().isPresent());
    backup.putBack(missed);
    missed.start();

    assertThatOnlyNewTokensWork(takenBack);
  }

  @Test
  void aRevocationIsStillHeardFromABrokerThatIsStarting() {
    String leaked = secured.create("leaked", "admin:cluster");
    String good = secured.create("good", "admin:cluster");
    cluster.runFor(SecuredCluster.SPREAD);
    SimBroker away = three.getFirst();
    away.machine().kill();
    cluster.runFor(ofSeconds(5));
    secured.revoke("leaked");
    cluster.runFor(ofSeconds(1));
    three.forEach(broker -> broker.machine().kill());
    SimBroker other = three.getLast();
    secured.keepStarting(other, () -> true);

    List.of(away, other).forEach(SimBroker::start);
    cluster.runFor(ofSeconds(5));

    assertThat(secured.answerOf(away, good)).isNull();
    assertThat(secured.answerOf(away, leaked)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private String createOneAndRevokeAnother() {
    cluster.runFor(ofSeconds(10));
    String token = secured.create("contractor", "admin:cluster");
    secured.create("leaked", "admin:cluster");
    secured.revoke("leaked");
    cluster.runFor(SecuredCluster.SPREAD);
    return token;
  }

  private void assertThatOnlyNewTokensWork(String takenBack) {
    cluster.runFor(ofSeconds(15));
    List<String> fresh =
        List.of(secured.create("one", "admin:cluster"), secured.create("two", "admin:cluster"));
    cluster.runFor(SecuredCluster.SPREAD);

    for (SimBroker broker : three) {
      assertThat(secured.answerOf(broker, takenBack)).isEqualTo(ErrorCode.UNAUTHENTICATED);
      assertThat(fresh).allMatch(token -> secured.answerOf(broker, token) == null);
    }
  }
}
