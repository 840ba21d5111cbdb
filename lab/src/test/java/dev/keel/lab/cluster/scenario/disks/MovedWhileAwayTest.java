package dev.keel.lab.cluster.scenario.disks;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stopped broker's files are moved. It then reaches only a broker that has joined since. */
class MovedWhileAwayTest {
  @Test
  void itGetsTheMapThoughOneOfFourDisksIsLost() {
    var cluster = new SimCluster(new World(1), 3, 1, StorageSettings.SMALL);
    List<SimBroker> three = cluster.brokers();
    SimBroker moved = three.getFirst();
    moved.machine().kill();
    moved.machine().drive().restore(moved.machine().drive().copy());
    SimBroker later = cluster.addBroker();
    cluster.runFor(ofSeconds(6));
    three.get(1).machine().wipe();
    cluster.world().partition(List.of(moved.machine()), List.of(three.getLast().machine()));

    moved.start();
    cluster.runFor(ofSeconds(8));

    assertThat(later.isOnTheRosterOf(moved)).as("has the map").isTrue();
  }
}
