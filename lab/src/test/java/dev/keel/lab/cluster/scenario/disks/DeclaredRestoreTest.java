package dev.keel.lab.cluster.scenario.disks;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.broker.identity.DeclaredRestore;
import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.result.Failure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three brokers are put back from a backup, and the operator declares that. */
class DeclaredRestoreTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = SimCluster.withAccessTokens(1, 3);
  private final List<SimBroker> three = cluster.brokers();
  private final ClusterId original = three.getFirst().savedMap().id();
  private final Backup backup;

  DeclaredRestoreTest() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    // The root's log then has maps with the original id.
    three.getFirst().machine().wipe();
    three.getFirst().start();
    cluster.runFor(ofSeconds(20));
    backup = Backup.of(cluster);
    cluster.runFor(ofSeconds(5));
    cluster.publish(TOPIC, "a2");
  }

  @Test
  void aRunningClientFollowsTheNewId() {
    backup.restoreAs("friday");

    cluster.publish(TOPIC, "a3");

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a3");
    assertThat(cluster.await(cluster.admin().freshView()).map().id()).isNotEqualTo(original);
  }

  @Test
  void theRootGoesOnUnderTheNewId() {
    backup.restoreAs("friday");
    ClusterId restored = three.getFirst().savedMap().id();

    SimBroker newcomer = cluster.addBroker();
    cluster.awaitStatus(
        status -> status.view().map().roster().size() == 4 && status.underReplicated() == 0);

    assertThat(newcomer.savedMap().id()).isEqualTo(restored);
  }

  @Test
  void aBrokerWithNoCopyJoinsEmpty() {
    three.getLast().machine().wipe();
    three.subList(0, 2).forEach(broker -> putBackAs(broker, "friday"));

    three.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(20));

    cluster.acceptPossibleGaps();
    assertThat(three).allMatch(broker -> broker.whyNotReady().isEmpty(), "is ready");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }

  /** Undeclared, one copy would catch up with it, and the other would stop. */
  @Test
  void aBrokerOfTheBackupThatRunsOnStopsAndCostsNoCopy() {
    SimBroker missed = three.getLast();
    missed.allowToStop();
    cluster.othersThan(missed).forEach(broker -> putBackAs(broker, "friday"));

    cluster.othersThan(missed).forEach(SimBroker::start);
    cluster.runUntil(() -> missed.whyStopped().isPresent());
    putBackAs(missed, "friday");
    missed.start();

    assertThat(missed.whyStopped().orElseThrow()).contains("restored from a backup as 'friday'");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
    assertThat(three).allMatch(broker -> broker.timesQuarantined() == 0, "has kept its files");
  }

  @Test
  void oneDirectoryThatIsDeclaredByMistakeDisturbsNobody() {
    SimBroker mistaken = three.getFirst();
    mistaken.allowToStop();
    putBackAs(mistaken, "friday");

    mistaken.start();
    var newClient = cluster.newClient(List.of(mistaken.address())).keel();
    var refusal = cluster.awaitFailure(newClient.clusterAdmin().view());
    cluster.publish(TOPIC, "a3");
    cluster.runFor(ofSeconds(10));

    assertThat(refusal.isRefusal()).isTrue();
    assertThat(mistaken.whyStopped().orElseThrow()).contains("keel restore");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }

  @Test
  void aDeclarationMayBeRepeatedOrCorrectedUntilTheBrokerHasServed() {
    ClusterId meant = putBackAs(three.getLast(), "friday");

    assertThat(Backup.declare(three.getLast(), "friday")).isEqualTo(meant);
    assertThat(putBackAs(three.getFirst(), "firday")).isNotEqualTo(meant);
    three.get(1).machine().kill();
    three.getFirst().start();
    cluster.runFor(ofSeconds(5));
    three.getFirst().machine().kill();
    assertThat(Backup.declare(three.getFirst(), "friday")).isEqualTo(meant);
  }

  @Test
  void aNameIsNotUsedTwice() {
    backup.restoreAs("friday");
    cluster.publish(TOPIC, "a3");
    Backup later = Backup.of(cluster);

    assertThatThrownBy(() -> later.restoreAs("friday")).hasMessageContaining("a new name");
    later.restoreAs("saturday");

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a3");
  }

  @Test
  void aClientNeverReturnsToTheOldId() {
    backup.restoreAs("friday");
    Producer producer = cluster.client().producer();
    cluster.await(producer.send(TOPIC, "a", "a3"));

    backup.restore();
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.awaitFailure(producer.send(TOPIC, "a", "a4")))
        .matches(Failure::isRefusal, "is a refusal")
        .extracting(Failure::code)
        .isEqualTo(ErrorCode.WRONG_CLUSTER);
  }

  @Test
  void copiesOnOtherMachinesLeaveARunningOriginalAlone() {
    var unused = restoreElsewhere();

    three.forEach(SimBroker::restart);
    cluster.publish(TOPIC, "a3");

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }

  @Test
  void twoHistoriesOnOneNetworkNeverMix() {
    three.forEach(broker -> broker.machine().kill());
    var restored = cluster.newClient(restoreElsewhere()).keel();

    three.forEach(SimBroker::start);
    cluster.await(restored.producer().send(TOPIC, "a", "a-restored"));
    cluster.publish(TOPIC, "a3");

    var reader = cluster.await(restored.read(TOPIC, Start.EARLIEST));
    List<String> values = new ArrayList<>();
    for (int polls = 0; polls < 3; polls++) {
      values.addAll(SimCluster.valuesOf(cluster.await(reader.poll(10, ofSeconds(1))).records()));
    }
    assertThat(values).containsExactly("a1", "a-restored");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3");
    assertThat(three).allMatch(broker -> broker.timesQuarantined() == 0, "has kept its files");
  }

  private List<Address> restoreElsewhere() {
    List<Address> addresses =
        three.stream().map(broker -> new Address("trial-" + broker, 7400)).toList();
    for (SimBroker broker : three) {
      var copy = new OtherHost(cluster, "trial-" + broker, broker.id(), addresses);
      backup.putOnto(copy.machine, broker);
      var unused = new DeclaredRestore(copy.machine.disk()).declare("trial");
      copy.start();
    }
    cluster.runFor(ofSeconds(20));

    return addresses;
  }

  private ClusterId putBackAs(SimBroker broker, String name) {
    backup.putBack(broker);
    return Backup.declare(broker, name);
  }
}
