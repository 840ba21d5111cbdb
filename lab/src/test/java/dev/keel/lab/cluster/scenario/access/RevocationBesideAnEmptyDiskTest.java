package dev.keel.lab.cluster.scenario.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two brokers of five miss a revocation, and then make a majority with one that lost its disk. */
class RevocationBesideAnEmptyDiskTest {
  private final SecuredCluster secured = new SecuredCluster(5);
  private final SimCluster cluster = secured.cluster;

  @Test
  void theyServeNoTokenUntilABrokerThatRemembersIsBack() {
    String revoked = secured.create("old", "describe:cluster");
    String valid = secured.create("new", "describe:cluster");
    cluster.runFor(SecuredCluster.SPREAD);
    List<SimBroker> brokers = cluster.brokers();
    List<SimBroker> three = brokers.subList(0, 3);
    brokers.subList(0, 2).forEach(broker -> broker.machine().kill());
    secured.revoke("old");
    cluster.runFor(Duration.ofSeconds(1));
    brokers.subList(2, 5).forEach(broker -> broker.machine().cutPower());
    brokers.get(2).machine().wipe();

    three.forEach(SimBroker::start);
    for (int second = 0; second < 20; second++) {
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(three).allMatch(broker -> secured.answerOf(broker, revoked) != null, "refuses");
    }

    brokers.get(3).start();
    cluster.runFor(Duration.ofSeconds(15));
    for (SimBroker broker : three) {
      assertThat(secured.answerOf(broker, revoked)).isEqualTo(ErrorCode.UNAUTHENTICATED);
      assertThat(secured.answerOf(broker, valid)).isNull();
    }
  }
}
