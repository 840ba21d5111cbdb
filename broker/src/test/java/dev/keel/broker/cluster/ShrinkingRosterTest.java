package dev.keel.broker.cluster;

import static dev.keel.broker.cluster.MembershipCluster.MOMENT;
import static dev.keel.broker.cluster.MembershipCluster.WHILE;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.simulator.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three brokers of seven are a minority, until they learn that the others have been dropped. */
class ShrinkingRosterTest {
  @Test
  void theyCountAgainEvenIfTheyWereInTheMidstOfACount() {
    var world = new World(1);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", 7);
    MembershipNode first = nodes.getFirst();
    ClusterMap next = first.view().map().inNextEpoch();
    nodes.subList(3, 7).forEach(node -> node.machine.cutPower());
    world.runFor(WHILE);
    assertThat(first.view().inMinority()).isTrue();

    nodes
        .subList(1, 3)
        .forEach(peer -> world.setLatency(first.machine, peer.machine, ofMillis(50), ofMillis(60)));
    offer(first, next);
    world.runFor(MOMENT.dividedBy(10));
    offer(first, next.withRoster(next.roster().subList(0, 3)).inNextEpoch());
    world.runFor(WHILE);

    assertThat(first.view().inMinority()).isFalse();
  }

  private static void offer(MembershipNode node, ClusterMap map) {
    node.running().loop().execute(() -> node.running().membership().offerMap(map));
  }
}
