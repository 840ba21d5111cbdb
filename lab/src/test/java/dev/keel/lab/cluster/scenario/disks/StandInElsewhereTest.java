package dev.keel.lab.cluster.scenario.disks;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A starting broker waits for peers that are gone. Empty ones take their ids, on other hosts. */
class StandInElsewhereTest {
  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);
  private final List<SimBroker> three = cluster.brokers();

  StandInElsewhereTest() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
  }

  @Test
  void aRestartedSurvivorRecoversTheRoot() {
    three.forEach(broker -> broker.machine().kill());

    three.getFirst().start();
    three.subList(1, 3).forEach(this::startStandInFor);
    cluster.runFor(ofSeconds(20));

    assertThat(cluster.await(cluster.admin().recoverRoot(true)).silent()).isEmpty();
  }

  @Test
  void aRestoreNeedsNoCopyOfOneBroker() {
    three.forEach(broker -> broker.machine().kill());
    three.forEach(broker -> broker.machine().drive().restore(broker.machine().drive().copy()));

    three.subList(0, 2).forEach(SimBroker::start);
    startStandInFor(three.getLast());
    cluster.runFor(ofSeconds(20));

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1");
  }

  private void startStandInFor(SimBroker gone) {
    new OtherHost(cluster, "new-" + gone, gone.id(), cluster.seeds()).start();
  }
}
