package dev.keel.lab.cluster.scenario.vnodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A broker that was down for a split votes in the child at once, whatever becomes of the parent.
 */
class MissedSplitTest {
  /** The planner decides whether the case arises, so it is tested in each cluster where it does. */
  @Test
  void aChildWithTwoReplicasUpServesThoughItsParentHasOnlyOne() {
    assertThat(IntStream.rangeClosed(1, 8).filter(MissedSplitTest::checkChildWithoutItsParent))
        .isNotEmpty();
  }

  /**
   * False if no child shares the absent broker with the parent, and has a replica apart from it.
   */
  private static boolean checkChildWithoutItsParent(int seed) {
    var cluster = new SimCluster(new World(seed), 5, 1, StorageSettings.TINY);
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    List<SimBroker> first = brokersOf(cluster, ringOf(cluster).vnodes().getFirst());
    SimBroker absent = first.getLast();
    absent.machine().kill();
    split(cluster, 2);
    var unused = cluster.admin().drains().drain(first.get(1).toString());
    cluster.awaitAnswer(
        cluster.admin()::freshView,
        view ->
            view.map().ring().vnodes().stream()
                .noneMatch(vnode -> brokersOf(cluster, vnode).contains(first.get(1))));
    Ring ring = ringOf(cluster);
    List<SimBroker> ofParent = brokersOf(cluster, ring.vnodes().getFirst());
    Vnode child =
        ring.vnodes().stream()
            .filter(vnode -> !ofParent.containsAll(brokersOf(cluster, vnode)))
            .filter(vnode -> brokersOf(cluster, vnode).contains(absent))
            .findFirst()
            .orElse(null);
    if (child == null || !ofParent.contains(absent)) {
      return false;
    }
    String topic = nameIn(ring, child);
    cluster.createTopic(topic);

    ofParent.stream()
        .filter(broker -> !broker.equals(absent))
        .forEach(broker -> broker.machine().kill());
    absent.start();

    assertThat(cluster.describe(topic).ranges()).hasSize(1);
    return true;
  }

  @Test
  void manyChildrenElectTheirLeadersSideBySide() {
    var cluster = new SimCluster(new World(1), 3, 1, StorageSettings.TINY);
    SimBroker absent = cluster.brokers().getLast();
    absent.machine().kill();
    split(cluster, 5);
    Ring ring = ringOf(cluster);
    List<String> topics = ring.vnodes().stream().map(vnode -> nameIn(ring, vnode)).toList();
    topics.forEach(cluster::createTopic);
    cluster.world().setUsualLatency(Duration.ofMillis(10), Duration.ofMillis(12));

    cluster.brokers().getFirst().machine().kill();
    absent.start();
    cluster.runUntil(() -> absent.whyNotReady().isEmpty());
    var answers = topics.stream().map(cluster.admin()::describeTopic).toList();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(answers).allMatch(answer -> answer.state() == Future.State.SUCCESS);
  }

  private static void split(SimCluster cluster, int doublings) {
    for (int i = 0; i < doublings; i++) {
      cluster.await(cluster.admin().splitAllVnodes());
    }
  }

  private static Ring ringOf(SimCluster cluster) {
    return cluster.await(cluster.admin().freshView()).map().ring();
  }

  private static List<SimBroker> brokersOf(SimCluster cluster, Vnode vnode) {
    return vnode.replicas().stream().map(cluster::withDisk).toList();
  }

  private static String nameIn(Ring ring, Vnode vnode) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "t" + i)
        .filter(name -> ring.ownerOf(name).equals(vnode.id()))
        .findFirst()
        .orElseThrow();
  }
}
