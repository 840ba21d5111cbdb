package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The story of {@link LateRollbackTest}, with a backup that is put back file by file, or as a
 * volume on the same machine.
 */
class CopiedDirectoryTest {
  private static final Duration WHILE = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(3, 3, StorageSettings.DEFAULT);
  private final SimBroker writer;
  private final SimBroker follower;
  private final Drive drive;

  CopiedDirectoryTest() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    writer = cluster.writerOf("arrivals");
    follower = cluster.othersThan(writer).getFirst();
    drive = follower.machine().drive();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 2", "true, 0", "true, 2"})
  void itWaitsForItsOnlyWitnessAndTheLogKeepsAllThatWasAcknowledged(
      boolean asVolume, int restarts) {
    cluster.isolate(cluster.othersThan(writer).getLast());
    cluster.runFor(WHILE);
    Drive.Copy backup = drive.copy();
    cluster.publish("arrivals", "a2", "a3");
    cluster.runFor(Duration.ofSeconds(1));

    writer.machine().kill();
    if (asVolume) {
      drive.restoreVolume(backup);
    } else {
      drive.restore(backup);
    }
    cluster.world().heal();
    follower.start();
    for (int i = 0; i < restarts; i++) {
      cluster.runFor(WHILE);
      follower.restart();
    }
    cluster.runFor(Duration.ofMinutes(1));
    writer.start();
    cluster.publish("arrivals", "a4");

    assertThat(cluster.readValues("arrivals", Start.EARLIEST))
        .containsExactly("a1", "a2", "a3", "a4");
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  @Test
  void aVolumeIsCaughtThoughItLacksOnlyTheLastRecord() {
    cluster.isolate(cluster.othersThan(writer).getLast());
    cluster.runFor(WHILE);
    Drive.Copy backup = drive.copy();
    cluster.publish("arrivals", "a2");

    writer.machine().cutPower();
    drive.restoreVolume(backup);
    cluster.world().heal();
    follower.start();
    cluster.runFor(Duration.ofMinutes(1));
    writer.start();
    cluster.publish("arrivals", "a3");

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }

  @Test
  void aDirectoryThatWasOnlyMovedWaitsAtOneStart() {
    moveTheFollowersFiles();
    follower.start();
    cluster.runFor(WHILE);

    writer.machine().kill();
    follower.restart();

    assertThatTheTwoServe();
  }

  @Test
  void anOperatorMayGiveUpTheBrokerThatItWaitsFor() {
    writer.machine().kill();
    moveTheFollowersFiles();
    follower.start();
    cluster.runFor(WHILE);
    cluster.giveUp(writer);

    assertThatTheTwoServe();
  }

  @Test
  void allBrokersAreRestoredThoughOneHasNoCopy() {
    cluster.runFor(WHILE);
    cluster.brokers().forEach(broker -> broker.machine().kill());
    for (SimBroker broker : cluster.othersThan(writer)) {
      broker.machine().drive().restore(broker.machine().drive().copy());
    }
    writer.machine().wipe();
    cluster.brokers().forEach(SimBroker::start);

    assertThatTheTwoServe();
  }

  private void moveTheFollowersFiles() {
    follower.machine().kill();
    drive.restore(drive.copy());
  }

  private void assertThatTheTwoServe() {
    cluster.publish("arrivals", "a2");
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2");
    assertThat(follower.timesQuarantined()).isZero();
  }
}
