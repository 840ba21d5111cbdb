package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.Mark;
import dev.keel.simulator.Drive;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With no replica to fence, only the other brokers can stop a writer that wakes. */
class LostWriterFenceTest {
  private final DoomedRange range = new DoomedRange(18, 1);
  private final SimCluster cluster = range.cluster;

  @Test
  @Reaches(Mark.REVIVAL_WAITS_FOR_THE_ROSTER)
  void aRevivalWaitsUntilMostBrokersHaveSavedThatTheWriterIsLost() {
    cluster.publish(range.topic, "a1");
    List<Drive> full =
        range.map.roster().stream()
            .filter(each -> !range.map.hasReplicaOn(each.disk()))
            .map(each -> cluster.withDisk(each.disk()))
            .filter(each -> !range.replicas.contains(each))
            .map(each -> each.machine().drive())
            .toList();
    full.forEach(drive -> drive.refuseWrites(1));
    range.replicas.forEach(each -> each.machine().cutPower());
    cluster.awaitAnswer(
        () -> cluster.admin().describeTopic(range.topic),
        now -> now.offline().stream().anyMatch(each -> each.survivors().isEmpty()));

    var revival = cluster.admin().reviveTopic(range.topic);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(revival).isNotDone();

    full.forEach(drive -> drive.refuseWrites(0));
    cluster.await(revival);
  }
}
