package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.segment.Segment;
import dev.keel.simulator.Machine;
import dev.keel.simulator.testing.ExpectedToFail;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A writer and one of its followers are cut off from the other brokers. */
class FreshMinorityTest {
  /** With eleven brokers, five seconds after the cut is the control. */
  @ParameterizedTest
  @CsvSource({"5, 5000", "5, 100", "5, 0", "11, 5000", "11, 100"})
  @ExpectedToFail(bug = 83, with = "a produce to two brokers", cases = 5)
  void itRefusesRecords(int brokers, int millisAfterTheCut) {
    var cluster = new SimCluster(1, brokers, StorageSettings.DEFAULT);
    Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
    cluster.publish("arrivals", "a1");
    RawClient probe = new RawClient(cluster);
    List<Machine> side =
        segment.placement().replicas().stream()
            .limit(2)
            .map(disk -> cluster.withDisk(disk).machine())
            .toList();
    List<Machine> rest =
        cluster.brokers().stream()
            .map(SimBroker::machine)
            .filter(each -> !side.contains(each))
            .toList();

    cluster.world().partition(side, rest);
    cluster.runFor(Duration.ofMillis(millisAfterTheCut));
    var answer = probe.produce(segment, 0, 1, "a2");
    cluster.runUntil(answer::isDone);

    assertThat(answer).as("a produce to two brokers").isCompletedExceptionally();
  }
}
