package dev.keel.lab.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.Mark;
import dev.keel.simulator.World;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The disks fill while the Raft logs of 1,500 new topics are too short for a snapshot, so the
 * reserves are sized for those logs. Every topic then fails over, and the logs become snapshots.
 */
class ExhaustedReserveTest {
  @ParameterizedTest
  @CsvSource({"4, 8", "5, 8"})
  void everyBrokerCanBeEmptiedOnceEveryDiskIsFull(int brokers, int vnodes) {
    var cluster = new SimCluster(new World(1), brokers, vnodes, StorageSettings.SMALL);

    new FullClusterCheck(cluster).run();
    cluster.runFor(Duration.ofSeconds(20));
    cluster.await(cluster.admin().deleteTopic(FullClusterCheck.LOAD));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.brokers()).filteredOn(ExhaustedReserveTest::holdsRecords).isEmpty();
  }

  /** Each restart seals a segment of every topic, and the neighbour never gives a byte back. */
  @Test
  void alsoAfterManyRestarts() {
    var cluster = new SimCluster(new World(1), 4, 8, StorageSettings.SMALL);
    new FullClusterCheck(cluster).run();
    for (int i = 0; i < 16; i++) {
      cluster.brokers().forEach(SimBroker::restart);
      cluster.runFor(Duration.ofSeconds(20));
    }

    var unused = cluster.admin().deleteTopic(FullClusterCheck.LOAD);
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(cluster.brokers())
        .filteredOn(ExhaustedReserveTest::holdsRecords)
        .as("brokers that hold records")
        .isEmpty();
  }

  @Test
  @Reaches(Mark.READER_NEEDS_A_SEAL_ON_FULL_DISKS)
  void theSealsOfIdleTopicsLeaveSpaceForAReadersSeal() {
    var cluster = new SimCluster(new World(1), 4, 8, StorageSettings.SMALL);
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    new FullClusterCheck(cluster).run();
    for (int i = 0; i < 6; i++) {
      cluster.brokers().forEach(SimBroker::restart);
      cluster.runFor(Duration.ofSeconds(20));
    }

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1");
  }

  /** Their failovers begin within moments of each start. */
  @Test
  void aTopicCanBeDeletedAfterRestartsAtWhichEveryTopicHasAProducer() {
    var cluster = new SimCluster(new World(1), 4, 8, StorageSettings.SMALL);
    new FullClusterCheck(cluster).run();
    var producer = cluster.client().producer();
    cluster.connectAfresh();
    for (int i = 0; i < 6; i++) {
      cluster.brokers().forEach(SimBroker::restart);
      for (int topic = 0; topic < FullClusterCheck.TOPICS; topic++) {
        var unused = producer.send(FullClusterCheck.PREFIX + topic, "a", "a1");
      }
      cluster.runFor(Duration.ofSeconds(12));
    }
    try (var reader = cluster.await(cluster.client().read(FullClusterCheck.LOAD, Start.EARLIEST))) {
      assertThat(cluster.await(reader.poll(1, Duration.ofSeconds(5))).records())
          .as("sealed records")
          .isNotEmpty();
    }
    assertThat(
            cluster
                .awaitFailure(cluster.client().producer().send(FullClusterCheck.LOAD, "a", "a1"))
                .message())
        .contains("last space for deletions");

    cluster.await(cluster.admin().deleteTopic(FullClusterCheck.LOAD));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.brokers()).filteredOn(ExhaustedReserveTest::holdsRecords).isEmpty();
  }

  /** The seed that first showed it. Unlike the scenario, it checks the records and cursors too. */
  @Test
  void nothingIsLostOnceEveryDiskIsFull() {
    assertThat(new Simulation(6_000_150, Simulation.FEWEST_BROKERS, line -> {}).run().breaches())
        .isEmpty();
  }

  private static boolean holdsRecords(SimBroker broker) {
    return !FileKind.SORTED.numbers(broker.machine().disk()).isEmpty();
  }
}
