package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.lab.cluster.scenario.fixture.ManyStreamsLoad;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.segment.Placement;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nine brokers in three zones. */
class ZoneTest {
  private static final int TOPICS = 40;

  private final SimCluster cluster =
      new SimCluster(new World(1), 9, 9, 3, 9, StorageSettings.SMALL);
  private final ManyStreamsLoad load = new ManyStreamsLoad(cluster, TOPICS);
  private final List<SimBroker> zone = cluster.zoneOf(cluster.brokers().getFirst());

  @Test
  void aZoneIsLostWithNoLossNoLongStallAndNoCopyingAndThenReturns() {
    load.sendAt(2);
    cluster.runFor(Duration.ofSeconds(3));
    zone.forEach(broker -> broker.machine().cutPower());
    cluster.awaitStatus(status -> status.view().map().lost().size() == 3);
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(load.takeLongestWait()).isLessThan(Duration.ofSeconds(5));
    ClusterStatus without = cluster.awaitStatus(ClusterStatus::isServing);
    assertThat(without.view().map().roster()).hasSize(9);
    assertThat(without.underReplicated()).isGreaterThan(TOPICS);
    assertEverySegmentIsInACopyset();

    zone.forEach(SimBroker::start);
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    load.finish();
  }

  @Test
  void aSecondZoneMayFailOnceTheFirstHasBeenRebuiltOnNewBrokers() {
    cluster.createTopic("audited");
    KeyedLoad audited = KeyedLoad.trickle(cluster, "audited");
    cluster.runFor(Duration.ofSeconds(3));
    zone.forEach(broker -> broker.machine().cutPower());
    cluster.awaitStatus(status -> status.view().map().lost().size() == 3);
    zone.forEach(broker -> cluster.addBroker(broker.zone()));
    cluster.awaitStatus(
        status -> status.underReplicated() == 0 && status.view().map().lost().isEmpty());

    cluster.zoneOf(cluster.brokers().get(1)).forEach(broker -> broker.machine().cutPower());
    audited.audit();
  }

  @Test
  void followersStayInTheirCopysetsWhileABrokerIsDown() {
    load.sendAt(2);
    zone.getFirst().machine().kill();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.createTopic("late", TopicSettings.DEFAULT.withMinRanges(16));

    ClusterView view = cluster.await(cluster.admin().view());
    assertThat(cluster.describe("late").ranges())
        .allMatch(segment -> segment.placement().replicas().stream().allMatch(view::isUp))
        .allSatisfy(segment -> assertIsInACopyset(segment.placement(), view.map()));
    assertEverySegmentIsInACopyset();
  }

  private void assertEverySegmentIsInACopyset() {
    ClusterMap map = cluster.await(cluster.admin().view()).map();
    for (int i = 0; i < TOPICS; i++) {
      cluster
          .describe("topic-" + i)
          .ranges()
          .forEach(segment -> assertIsInACopyset(segment.placement(), map));
    }
  }

  private static void assertIsInACopyset(Placement placement, ClusterMap map) {
    assertThat(placement.replicas().stream().map(map.zoneRule()::zoneOf).distinct()).hasSize(3);
    assertThat(map.copysets().containing(placement.writer()))
        .anyMatch(placement.replicas()::containsAll);
  }
}
