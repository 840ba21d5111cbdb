package dev.keel.lab.cluster.scenario.restarts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A volume moves, and its old machine starts again with the old disk and its proof. The broker has
 * no Raft replica and gets no record, so no ordinary message names the tenure that it has missed.
 */
class StaleProofTest {
  private final SimCluster cluster = new SimCluster(new World(1), 11, 1, StorageSettings.TINY);
  private final ClusterMap map =
      cluster.awaitStatus(status -> status.underReplicated() == 0).view().map();
  private final DiskId disk =
      map.roster().stream()
          .map(Broker::disk)
          .filter(each -> !map.hasReplicaOn(each))
          .findFirst()
          .orElseThrow();
  private final SimBroker broker = cluster.withDisk(disk);

  @Test
  void aTenureThatOnlyAnEmptySegmentNamesEndsTheOldOne() {
    Tenure missed = moveTheVolumeAndGoBack(this::placeAnEmptySegment);

    assertWholeInATenureAfter(missed);
  }

  @Test
  void soDoesOneThatWasOnlyAdmittedForSealedCopies() {
    Tenure missed = moveTheVolumeAndGoBack(moved -> cluster.runFor(Duration.ofSeconds(3)));

    assertWholeInATenureAfter(missed);
  }

  private void placeAnEmptySegment(Tenure moved) {
    assertThat(
            IntStream.range(0, 100)
                .mapToObj(i -> cluster.createTopic("t" + i).ranges().getFirst().placement())
                .filter(placement -> placement.followers().contains(disk))
                .anyMatch(placement -> placement.tenureOf(disk).equals(moved)))
        .isTrue();
  }

  /**
   * Returns the tenure that the disk had on the other machine. That start reaches too few brokers
   * to pass its rollback check, so it leaves no watermark with a peer.
   */
  private Tenure moveTheVolumeAndGoBack(Consumer<Tenure> meanwhile) {
    SimBroker leader = cluster.leaderFor("t0");
    awaitTenure();
    broker.machine().kill();
    Drive.Copy oldDisk = broker.machine().drive().copy();
    var oldProofs = broker.machine().runDirectory().copy();
    broker.machine().runDirectory().replaceAll(Map.of());
    cluster.othersThan(broker).stream()
        .filter(other -> !other.equals(leader))
        .forEach(other -> cluster.world().cut(other.machine(), broker.machine()));
    broker.start();
    cluster.runUntil(() -> tenureSeenBy(leader).isAfter(Tenure.FIRST));
    Tenure moved = tenureSeenBy(leader);
    meanwhile.accept(moved);

    broker.machine().kill();
    cluster.world().heal();
    broker.machine().drive().restoreVolume(oldDisk);
    broker.machine().runDirectory().replaceAll(oldProofs);
    broker.start();
    assertThat(awaitTenure()).isLessThan(moved);
    return moved;
  }

  private void assertWholeInATenureAfter(Tenure missed) {
    cluster.runFor(Duration.ofSeconds(20));
    ClusterStatus status = cluster.awaitStatus(ClusterStatus::isServing);
    assertThat(status.underReplicated()).isZero();
    assertThat(status.view().tenureOf(disk)).isGreaterThan(missed);
  }

  private Tenure awaitTenure() {
    cluster.runUntil(() -> broker.node().view().isPresent());
    return tenureSeenBy(broker);
  }

  private Tenure tenureSeenBy(SimBroker observer) {
    return observer.node().view().orElseThrow().tenureOf(disk);
  }
}
