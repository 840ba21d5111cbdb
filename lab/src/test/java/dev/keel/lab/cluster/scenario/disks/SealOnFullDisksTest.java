package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.segment.Segment;
import dev.keel.simulator.Drive;
import dev.keel.simulator.Machine;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer alone has a batch that is larger than its full followers' reserves. */
class SealOnFullDisksTest {
  private static final String TOPIC = "arrivals";

  @ParameterizedTest(name = "seed {0}, a follower behind: {1}")
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  @Reaches(Mark.SEAL_ENDS_WITHOUT_COPYING)
  void theSealKeepsWhatWasAcknowledgedAndTheTopicCanBeDeleted(long seed, boolean behind) {
    SimCluster cluster = new SimCluster(seed);
    leaveABatchOnTheWriterAlone(cluster, behind, Machine::kill);

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2");
    assertThat(cluster.awaitStatus(ClusterStatus::isServing).orphanedTails()).isEmpty();
    cluster.await(cluster.admin().deleteTopic(TOPIC));
  }

  /** A follower may have acknowledged the batch, and been restored from before it. */
  @ParameterizedTest(name = "seed {0}, a follower behind: {1}")
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void afterAPowerCutTheSealWaitsForRoom(long seed, boolean behind) {
    SimCluster cluster = new SimCluster(seed);
    leaveABatchOnTheWriterAlone(cluster, behind, Machine::cutPower);
    assertThat(cluster.describe(TOPIC).sealedSegments()).isZero();

    cluster.brokers().forEach(broker -> broker.machine().drive().removeLimit());
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).hasSize(3).startsWith("a1", "a2");
    assertThat(cluster.awaitStatus(ClusterStatus::isServing).orphanedTails()).isEmpty();
  }

  @ParameterizedTest(name = "seed {0}, a follower behind: {1}")
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void butADeletionDoesNot(long seed, boolean behind) {
    SimCluster cluster = new SimCluster(seed);
    leaveABatchOnTheWriterAlone(cluster, behind, Machine::cutPower);

    cluster.await(cluster.admin().deleteTopic(TOPIC));

    assertThat(cluster.await(cluster.admin().listTopics())).isEmpty();
  }

  private static void leaveABatchOnTheWriterAlone(
      SimCluster cluster, boolean behind, Consumer<Machine> stop) {
    Segment segment = cluster.createTopic(TOPIC).ranges().getFirst();
    SimBroker writer = cluster.writerOf(TOPIC);
    List<SimBroker> followers = cluster.othersThan(writer);
    cluster.publish(TOPIC, "a1");
    if (behind) {
      followers.getFirst().machine().kill();
    }
    cluster.publish(TOPIC, "a2");
    RawClient producer = RawClient.posingAsBroker(cluster);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.isolate(writer);
    var unacknowledged =
        producer.produce(writer, segment, 0, 1, "a" + Incompressible.text(300_000));
    cluster.runFor(Duration.ofMillis(100));
    assertThat(unacknowledged).isNotDone();
    cluster.brokers().forEach(broker -> stop.accept(broker.machine()));
    followers.forEach(each -> cluster.world().breakConnections(writer.machine(), each.machine()));
    cluster.world().heal();
    writer.start();

    for (SimBroker follower : followers) {
      Drive drive = follower.machine().drive();
      drive.limitTo(drive.usedBytes());
      // The writer's fence is then among the first two, so the seal aims at its end.
      drive.slowFlushesBy(Duration.ofMillis(30));
      follower.start();
    }
    cluster.runFor(Duration.ofSeconds(10));
  }

  /** The two that answer cannot know whether the third had the batch, and here it had. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  @Reaches(Mark.SEAL_IS_RETRIED)
  void withOneReplicaAwayTheSealWaitsAndCutsNothingOff(long seed) {
    assertNothingIsCutOff(seed, Machine::kill);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void norDoesItAfterAPowerCut(long seed) {
    assertNothingIsCutOff(seed, Machine::cutPower);
  }

  private static void assertNothingIsCutOff(long seed, Consumer<Machine> stop) {
    SimCluster cluster = new SimCluster(seed);
    cluster.createTopic(TOPIC);
    SimBroker writer = cluster.writerOf(TOPIC);
    SimBroker full = cluster.othersThan(writer).getFirst();
    SimBroker away = cluster.othersThan(writer).getLast();
    cluster.publish(TOPIC, "a1");
    full.machine().kill();
    String large = "a" + Incompressible.text(300_000);
    cluster.publish(TOPIC, large);
    cluster.brokers().forEach(broker -> stop.accept(broker.machine()));

    full.machine().drive().limitTo(full.machine().drive().usedBytes());
    full.start();
    writer.start();
    cluster.runFor(Duration.ofSeconds(10));
    var unused = cluster.client().read(TOPIC, Start.EARLIEST);
    cluster.runFor(Duration.ofSeconds(30));
    away.start();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", large);
    cluster.await(cluster.admin().deleteTopic(TOPIC));
  }
}
