package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.harness.SimCluster.valuesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.Drive;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** As in {@link LateRollbackTest}, and the writer that was given up comes back with its records. */
class ReusedSegmentNumberTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(3, 3, StorageSettings.DEFAULT);

  @Test
  void ifTheRollbackTookBackOnlyRecords() {
    rollBackAndReturn(() -> {});
  }

  @Test
  void ifItTookBackTheOpeningOfASegmentToo() {
    rollBackAndReturn(this::roll);
  }

  /**
   * The disk that was given up must not be released while the entry that lists its tail is under
   * way.
   */
  @Test
  void andThoughTheVnodeIsSlowToListThatSegment() {
    cluster.brokers().forEach(each -> each.machine().drive().setSteadyFlush(Duration.ofMillis(20)));
    rollBackAndReturn(this::roll);
  }

  private void rollBackAndReturn(Runnable afterTheBackup) {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    SimBroker witness = cluster.writerOf(TOPIC);
    SimBroker restored = cluster.othersThan(witness).getFirst();
    cluster.isolate(cluster.othersThan(witness).getLast());
    cluster.runFor(Duration.ofSeconds(5));
    Drive.Copy backup = restored.machine().drive().copy();
    afterTheBackup.run();
    cluster.publish(TOPIC, "a2", "a3");

    witness.machine().kill();
    restored.machine().drive().restore(backup);
    cluster.world().heal();
    restored.start();
    cluster.giveUp(witness);
    cluster.awaitStatus(ClusterStatus::isServing);
    cluster.publish(TOPIC, "a4", "a5");
    roll();
    witness.start();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(witness.machine().isRunning()).as("the witness runs").isTrue();
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a4", "a5");
    var tails = cluster.awaitStatus(ClusterStatus::isServing).orphanedTails();
    assertThat(tails).as("orphaned tails").hasSize(1);
    var orphans = cluster.admin().readOrphans(tails.getFirst(), tails.getFirst().from());
    assertThat(valuesOf(cluster.await(orphans))).containsExactly("a2", "a3");
  }

  private void roll() {
    var segment = cluster.describe(TOPIC).ranges().getFirst().id();
    cluster.await(
        RawClient.posingAsBroker(cluster)
            .send(cluster.leaderFor(TOPIC), new TopicRequest.Roll(new TopicName(TOPIC), segment)));
  }
}
