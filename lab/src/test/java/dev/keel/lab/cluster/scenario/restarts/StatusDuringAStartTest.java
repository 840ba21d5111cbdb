package dev.keel.lab.cluster.scenario.restarts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.segment.Placement;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the status says of a broker that gossips, and does not serve yet. */
class StatusDuringAStartTest {
  @Test
  void aFollowersCopyDoesNotCountBeforeItsTenureIsKnown() {
    SimCluster cluster = new SimCluster(new World(1), 11, 1, StorageSettings.TINY);
    ClusterMap map = cluster.awaitStatus(status -> status.underReplicated() == 0).view().map();
    List<Placement> placements =
        Stream.of("a", "b", "c")
            .map(topic -> cluster.createTopic(topic).ranges().getFirst().placement())
            .toList();
    List<DiskId> writers = placements.stream().map(Placement::writer).toList();
    DiskId disk =
        placements.stream()
            .flatMap(placement -> placement.followers().stream())
            .filter(each -> !map.hasReplicaOn(each) && !writers.contains(each))
            .findFirst()
            .orElseThrow();
    SimBroker follower = cluster.withDisk(disk);
    follower.machine().cutPower();
    cluster.awaitStatus(status -> status.underReplicated() > 0);
    follower.machine().drive().setUsualFlush(Duration.ofMillis(50), Duration.ofMillis(100));

    follower.start();

    ClusterStatus whole = cluster.awaitStatus(status -> status.underReplicated() == 0);
    assertThat(whole.view().tenureOf(disk)).isGreaterThan(Tenure.FIRST);
  }

  @Test
  void theAbsentBrokerIsNamedWhileTwoStartsDisagreeAboutARestore() {
    SimCluster cluster = new SimCluster(1);
    SimBroker restored = cluster.brokers().get(0);
    SimBroker witness = cluster.brokers().get(1);
    SimBroker absent = cluster.brokers().get(2);
    Drive.Copy snapshot = restored.machine().drive().copy();
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    cluster.runFor(Duration.ofSeconds(2));
    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    restored.machine().drive().restore(snapshot);

    restored.start();
    witness.start();
    cluster.runFor(Duration.ofSeconds(10));

    ClusterView view = cluster.await(cluster.admin().freshView());
    assertThat(view.namesOf(List.copyOf(view.awaitedDisks()))).containsExactly(absent.id());
    assertThat(witness.scrape())
        .filteredOn(metric -> metric.getMetadata().getName().equals("keel_awaited_broker"))
        .anyMatch(metric -> !metric.getDataPoints().isEmpty());
    cluster.giveUp(absent);
    cluster.awaitStatus(status -> status.isServing() && status.view().awaitedDisks().isEmpty());
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1");
  }
}
