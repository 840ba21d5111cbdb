package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ManyStreamsLoad;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How writers and leaderships are spread when brokers come and go. */
class LoadPlacementTest {
  private static final int TOPICS = 96;

  private final SimCluster cluster =
      new SimCluster(new World(1), 6, 6, 3, 48, StorageSettings.SMALL);

  @Test
  void withinTwoMinutesOfDoublingNoBrokerHasHalfAsMuchAgainAsTheMean() {
    ManyStreamsLoad load = new ManyStreamsLoad(cluster, TOPICS);
    load.sendAt(5);
    cluster.runFor(Duration.ofSeconds(5));
    IntStream.range(0, 6).forEach(i -> cluster.addBroker());
    cluster.runFor(Duration.ofSeconds(70));

    Map<DiskId, Integer> written = new HashMap<>();
    for (int i = 0; i < TOPICS; i++) {
      written.merge(
          cluster.describe("topic-" + i).ranges().getFirst().placement().writer(), 1, Integer::sum);
    }
    Map<DiskId, Integer> groups = new HashMap<>();
    status()
        .vnodes()
        .forEach(vnode -> groups.merge(vnode.leader().leader(), vnode.groups(), Integer::sum));
    assertThat(written.values()).hasSize(12).allMatch(count -> count <= 1.5 * TOPICS / 12);
    assertThat(groups.values()).hasSize(12).allMatch(count -> count <= 1.5 * 3 * TOPICS / 12);
    assertThat(load.takeLongestWait()).isLessThan(Duration.ofSeconds(2));
    load.finish();
  }

  @Test
  void aRestartingBrokersLeadershipsAreSharedAndComeBackWithinFiveSeconds() {
    SimBroker added = cluster.addBroker();
    cluster.addBroker();
    cluster.addBroker();
    cluster.runFor(Duration.ofSeconds(40));
    Map<DiskId, Integer> before = leaderships();
    int share = Collections.max(before.values());

    added.stop();
    cluster.runFor(Duration.ofSeconds(3));
    leaderships()
        .forEach((disk, count) -> assertThat(count).isLessThanOrEqualTo(share + share / 2));
    added.start();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(leaderships()).hasSize(9).isEqualTo(before);
  }

  /** The five seconds include its catching up with the commits that it missed. */
  @Test
  void aBrokerThatWasKilledUnderLoadLeadsItsShareWithinFiveSecondsOfStarting() {
    ManyStreamsLoad load = new ManyStreamsLoad(cluster, TOPICS);
    load.sendAt(5);
    cluster.runFor(Duration.ofSeconds(3));
    Map<DiskId, Integer> before = leaderships();
    SimBroker killed = cluster.brokers().getLast();

    killed.machine().kill();
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(leaderships()).hasSize(5);
    killed.start();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(leaderships()).hasSize(6).isEqualTo(before);
    load.finish();
  }

  private ClusterStatus status() {
    return cluster.awaitStatus(ClusterStatus::isServing);
  }

  private Map<DiskId, Integer> leaderships() {
    Map<DiskId, Integer> led = new HashMap<>();
    status().vnodes().forEach(vnode -> led.merge(vnode.leader().leader(), 1, Integer::sum));
    return led;
  }
}
