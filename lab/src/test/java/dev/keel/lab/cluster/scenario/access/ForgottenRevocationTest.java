package dev.keel.lab.cluster.scenario.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some brokers miss a revocation, and then make a majority with just one that was told. */
class ForgottenRevocationTest {
  @Test
  void ifItHasLostItsDiskTheyServeNoTokenUntilAnotherIsBack() {
    SecuredCluster secured = new SecuredCluster(5);
    SimCluster cluster = secured.cluster;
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

  @Test
  void ifItsDiskWasRestoredTheyServeNoTokenUntilAnotherIsBack() {
    SecuredCluster secured = new SecuredCluster(3);
    SimCluster cluster = secured.cluster;
    String revoked = secured.create("old", "describe:cluster");
    String valid = secured.create("new", "describe:cluster");
    cluster.runFor(SecuredCluster.SPREAD);
    SimBroker missing = cluster.brokers().get(0);
    SimBroker restored = cluster.brokers().get(1);
    SimBroker absent = cluster.brokers().get(2);
    missing.machine().kill();
    Drive.Copy snapshot = restored.machine().drive().copy();
    secured.revoke("old");
    absent.machine().kill();
    restored.machine().drive().restore(snapshot);

    missing.start();
    restored.start();
    for (int second = 0; second < 20; second++) {
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(secured.answerOf(missing, revoked)).isNotNull();
      assertThat(secured.answerOf(restored, revoked)).isNotNull();
    }

    absent.start();
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(secured.answerOf(missing, revoked)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(secured.answerOf(missing, valid)).isNull();
  }

  @Test
  void anOperatorWhoseTokenIsInDoubtIsToldToUseTheBootstrapToken() {
    SecuredCluster secured = new SecuredCluster(3);
    SimCluster cluster = secured.cluster;
    String token = secured.create("ops", "admin:cluster");
    cluster.runFor(SecuredCluster.SPREAD);
    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    cluster.brokers().subList(0, 2).forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.awaitFailure(secured.clientWith(token).clusterAdmin().view()).message())
        .contains("use the bootstrap token");
  }

  @Test
  void aKillOfOneOfTheLastTwoBrokersLeavesTokensWorking() {
    SecuredCluster secured = new SecuredCluster(3);
    String valid = secured.create("new", "describe:cluster");
    List<SimBroker> brokers = secured.cluster.brokers();
    brokers.get(2).machine().cutPower();

    brokers.get(1).restart();
    secured.cluster.runFor(SecuredCluster.SPREAD);

    assertThat(secured.answerOf(brokers.get(0), valid)).isNull();
    assertThat(secured.answerOf(brokers.get(1), valid)).isNull();
  }

  /** Most of the root's five replicas stay away, so its log cannot tell them. */
  @ParameterizedTest(name = "a damaged file, and not a slow disk: {0}")
  @ValueSource(booleans = {false, true})
  void ifItHasKeptItsDiskItRemembers(boolean damaged) {
    SecuredCluster secured = new SecuredCluster(7);
    SimCluster cluster = secured.cluster;
    String revoked = secured.create("old", "describe:cluster");
    cluster.runFor(SecuredCluster.SPREAD);
    List<SimBroker> root =
        secured.rootLeader().savedMap().root().disks().stream().map(cluster::withDisk).toList();
    List<SimBroker> rest = cluster.brokers().stream().filter(each -> !root.contains(each)).toList();
    List<SimBroker> missing = List.of(rest.getFirst(), root.get(3), root.get(4));
    SimBroker told = rest.getLast();
    missing.forEach(broker -> broker.machine().kill());
    cluster.runFor(Duration.ofSeconds(2));
    Duration flush = Duration.ofMillis(damaged ? 1 : 200);
    told.machine().drive().setUsualFlush(flush.dividedBy(2), flush);

    secured.revoke("old");
    cluster.runFor(Duration.ofSeconds(damaged ? 1 : 0));
    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    if (damaged) {
      told.machine().drive().flipBit("access-tokens", 9);
    }
    missing.forEach(SimBroker::start);
    told.start();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(secured.answerOf(rest.getFirst(), revoked)).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }
}
