package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker joined after the backup. It deals with few of the forty others, which are restored. */
class RestoreOfALargeClusterTest {
  private final SimCluster cluster = new SimCluster(new World(1), 40, 8, StorageSettings.SMALL);
  private final List<SimBroker> restored = cluster.brokers();

  @Test
  void itStopsThoughManyOthersAreStillDown() {
    SimBroker later = restoreAllButALaterBroker();

    restored.subList(0, 28).forEach(SimBroker::start);
    later.restart();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(later.whyStopped()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLaterBrokerIsKeptOut(boolean keepsRunning) {
    SimBroker later = restoreAllButALaterBroker();
    restored.forEach(SimBroker::start);
    if (!keepsRunning) {
      later.restart();
    }
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(restored)
        .noneMatch(broker -> broker.timesQuarantined() > 0 || later.isOnTheRosterOf(broker));
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1");
  }

  private SimBroker restoreAllButALaterBroker() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    restored.forEach(broker -> broker.machine().kill());
    List<Drive.Copy> copies =
        restored.stream().map(broker -> broker.machine().drive().copy()).toList();
    restored.forEach(SimBroker::start);
    SimBroker later = cluster.addBroker();
    later.allowToStop();
    cluster.runFor(Duration.ofSeconds(15));

    for (int i = 0; i < copies.size(); i++) {
      restored.get(i).machine().drive().restore(copies.get(i));
    }
    cluster.runFor(Duration.ofSeconds(15));
    return later;
  }
}
