package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.segment.Placement;
import dev.keel.simulator.Drive;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unlike in {@link CopiedDirectoryTest}, the root goes on changing the map while a copy waits. */
class CopiedDirectoryAmongManyTest {
  private static final Duration UNTIL_LOST = SimBroker.LOST_AFTER.multipliedBy(4);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itStillWaitsAfterARestartThoughItsWitnessIsLostByThen(long seed) {
    SimCluster cluster = new SimCluster(seed, 7, StorageSettings.DEFAULT);
    Placement placement = cluster.createTopic("arrivals").ranges().getFirst().placement();
    SimBroker writer = cluster.withDisk(placement.writer());
    SimBroker restored = cluster.withDisk(placement.followers().getFirst());
    SimBroker away = cluster.withDisk(placement.followers().getLast());
    cluster.publish("arrivals", "a1");
    cluster.runFor(Duration.ofSeconds(3));
    away.machine().kill();
    cluster.runFor(Duration.ofSeconds(1));
    Drive.Copy backup = restored.machine().drive().copy();
    cluster.publish("arrivals", "a2");

    writer.machine().kill();
    restored.machine().drive().restore(backup);
    restored.start();
    away.start();
    cluster.runFor(UNTIL_LOST);
    restored.restart();
    cluster.runFor(UNTIL_LOST);
    writer.start();
    cluster.publish("arrivals", "a3");

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }

  @Test
  void itDoesNotWaitForABrokerThatHasLeftTheRosterSinceItStopped() {
    SimCluster cluster = new SimCluster(1, 7, StorageSettings.DEFAULT);
    SimBroker moved = cluster.brokers().getFirst();
    SimBroker gone = cluster.brokers().getLast();
    cluster.runFor(Duration.ofSeconds(3));
    moved.machine().kill();
    cluster.awaitStatus(status -> status.view().map().roster().size() == 6);
    gone.machine().kill();
    cluster.awaitStatus(status -> status.view().map().roster().size() == 5);

    moved.machine().drive().restore(moved.machine().drive().copy());
    moved.start();

    cluster.runUntil(() -> moved.whyNotReady().isEmpty());
    assertThat(moved.timesQuarantined()).isZero();
  }
}
