package dev.keel.lab.cluster.scenario.restarts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.simulator.Drive;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start continues its predecessor's tenure exactly when its disk provably lost nothing. */
class ContinuityProofTest {
  private final SimCluster cluster = new SimCluster(1);
  private final SimBroker first = cluster.brokers().get(0);
  private final SimBroker second = cluster.brokers().get(1);
  private final SimBroker third = cluster.brokers().get(2);

  ContinuityProofTest() {
    cluster.createTopic("arrivals");
  }

  @Test
  void aKillAmidWritesKeepsTheTenure() {
    try (Producer producer = cluster.client().producer()) {
      for (int kill = 0; kill < 20; kill++) {
        var sent = producer.send("arrivals", "a", "a" + kill);
        cluster.runUntil(() -> first.machine().drive().isBusy() || sent.isDone());
        cluster.runFor(Duration.ofNanos(kill * 100_000L));

        first.restart();

        assertThat(tenureOf(first)).isEqualTo(Tenure.FIRST);
        cluster.await(sent);
      }
    }
  }

  @Test
  @Reaches(Mark.START_WITHOUT_PROOF)
  void eachPowerCutBeginsALaterTenureWhichAKillThenKeeps() {
    Tenure afterOne = cutPowerAndStart(first);
    Tenure afterTwo = cutPowerAndStart(first);
    first.restart();

    assertThat(afterOne).isGreaterThan(Tenure.FIRST).isLessThan(afterTwo);
    assertThat(tenureOf(first)).isEqualTo(afterTwo);
  }

  @Test
  @Reaches(Mark.DISK_BEHIND_ITS_PROOF)
  void aRestoredVolumeBeginsALaterTenureThoughItsMachineHasTheProof() {
    cluster.isolate(third);
    Drive.Copy snapshot = first.machine().drive().copy();
    cluster.publish("arrivals", "a1");
    second.machine().kill();

    first.machine().drive().restoreVolume(snapshot);
    third.machine().kill();
    cluster.world().heal();
    first.start();
    third.start();

    assertThat(tenureOf(first)).isGreaterThan(Tenure.FIRST);
  }

  @Test
  @Reaches(Mark.PROOF_FETCHED_FROM_PEER)
  void aPlannedRebootKeepsTheTenureAndTheProofHasOneCopyThroughout() {
    stop(first);
    assertThat(first.machine().runDirectory().copy()).isEmpty();
    assertThat(proofs()).hasSize(3).doesNotHaveDuplicates();

    assertThat(cutPowerAndStart(first)).isEqualTo(Tenure.FIRST);
    assertThat(first.machine().runDirectory().copy()).hasSize(1);
    assertThat(proofs()).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  @Reaches(Mark.START_WITHOUT_PROOF)
  void aSnapshotOfACleanlyStoppedBrokerGetsNoProofFromThePeer() {
    stop(first);
    Drive.Copy snapshot = first.machine().drive().copy();
    first.start();
    assertThat(tenureOf(first)).isEqualTo(Tenure.FIRST);

    first.machine().cutPower();
    first.machine().drive().restoreVolume(snapshot);
    first.start();

    assertThat(tenureOf(first)).isGreaterThan(Tenure.FIRST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppingAndStartingTheLastTwoBrokersLosesNoProof(boolean inReverse) {
    third.machine().cutPower();
    stop(first);
    stop(second);

    (inReverse ? second : first).start();
    cluster.runFor(Duration.ofMinutes(1));
    (inReverse ? first : second).start();

    assertThat(List.of(tenureOf(first), tenureOf(second))).containsOnly(Tenure.FIRST);
    cluster.publish("arrivals", "a1");
  }

  @ParameterizedTest(name = "the last holder returns: {0}")
  @ValueSource(booleans = {true, false})
  void withAnotherBrokerGoneAStartWaitsAMinuteForItsHolder(boolean returns) {
    SimCluster five = new SimCluster(1, 5, cluster.storage());
    List<SimBroker> four = five.brokers().subList(0, 4);
    five.brokers().getLast().machine().cutPower();
    for (SimBroker broker : four) {
      broker.stop();
      five.runUntil(() -> !broker.machine().isRunning());
    }

    List<SimBroker> started = four.subList(0, returns ? 4 : 3);
    for (SimBroker broker : started) {
      broker.start();
      five.runFor(Duration.ofSeconds(40));
    }
    five.runUntil(() -> started.stream().allMatch(broker -> broker.node().view().isPresent()));

    SimBroker owner = four.get(2);
    ClusterView view = owner.node().view().orElseThrow();
    Tenure tenure = view.tenureOf(view.map().brokerNamed(owner.id()).orElseThrow().disk());
    assertThat(tenure.equals(Tenure.FIRST)).isEqualTo(returns);
  }

  @Test
  void brokersThatStopTogetherEachKeepTheirOwnProof() {
    cluster.brokers().forEach(SimBroker::stop);
    cluster.runUntil(() -> cluster.brokers().stream().noneMatch(b -> b.machine().isRunning()));

    assertThat(cluster.brokers()).allMatch(b -> b.machine().runDirectory().copy().size() == 1);
    first.start();
    second.start();
    assertThat(List.of(tenureOf(first), tenureOf(second))).containsOnly(Tenure.FIRST);
  }

  @Test
  void aStartGoesOnWithoutAProofWhoseHolderIsDown() {
    stop(first);
    (second.machine().runDirectory().copy().size() == 2 ? second : third).machine().kill();

    first.start();

    assertThat(tenureOf(first)).isGreaterThan(Tenure.FIRST);
  }

  private List<String> proofs() {
    return cluster.brokers().stream()
        .flatMap(broker -> broker.machine().runDirectory().copy().keySet().stream())
        .toList();
  }

  private void stop(SimBroker broker) {
    broker.stop();
    cluster.runUntil(() -> !broker.machine().isRunning());
  }

  private Tenure cutPowerAndStart(SimBroker broker) {
    broker.machine().cutPower();
    broker.start();
    return tenureOf(broker);
  }

  private Tenure tenureOf(SimBroker broker) {
    cluster.runUntil(() -> broker.node().view().isPresent());
    ClusterView view = broker.node().view().orElseThrow();
    assertThat(broker.timesQuarantined()).isZero();
    return view.tenureOf(view.map().brokerNamed(broker.id()).orElseThrow().disk());
  }
}
