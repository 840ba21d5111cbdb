package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.RaftRpc;
import dev.keel.simulator.World;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Leadership keeps away from brokers that are stopping or degraded. Durations are simulated. */
class LeadershipTransferTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = RaftCluster.of(60).startAll();
  private final World world = cluster.world;
  private final RaftMachine first = cluster.nodes.get(0);
  private final RaftMachine second = cluster.nodes.get(1);
  private final RaftMachine third = cluster.nodes.get(2);

  @BeforeEach
  void settle() {
    world.runFor(ofMillis(500));
  }

  @Test
  void anUnfitLeaderHandsAllItsGroupsOverAtOnceAndHasThemBackWhenFit() {
    cluster.transport.setFit(first, false);
    world.runUntil(() -> cluster.allAreLedWithout(first), ofMillis(200));
    world.runFor(ofSeconds(5));
    assertThat(cluster.history(GROUP).leaders()).containsExactly(first.disk(), second.disk());

    cluster.transport.setFit(first, true);
    world.runUntil(cluster::allAreLedByPreferred, ofSeconds(5));
  }

  @Test
  void aSlowBrokerHasItsGroupsBackLateButInTheEnd() {
    cluster.transport.setFit(first, false);
    world.runUntil(() -> cluster.allAreLedWithout(first), ofMillis(200));
    cluster.transport.setFit(first, true);
    cluster.transport.markSlow(first);

    world.runFor(ofSeconds(20));

    assertThat(cluster.allAreLedWithout(first)).isTrue();
    world.runUntil(cluster::allAreLedByPreferred, ofSeconds(15));
  }

  @Test
  void aBusyLeaderWithASlowDiskStillTransfersLeadership() {
    first.raftLogs().slowBy(ofMillis(300));
    cluster.transport.setFit(first, false);

    for (int millis = 0; millis < 1_000 && first.leads(GROUP); millis += 10) {
      first.replica(GROUP).propose();
      world.runFor(ofMillis(10));
    }

    assertThat(first.leads(GROUP)).isFalse();
  }

  @Test
  void aTargetThatDoesNotTakeOverIsPassedBy() {
    cluster.transport.hold(
        packet ->
            packet.to().equals(second.disk()) && packet.message() instanceof RaftRpc.TimeoutNow);

    cluster.transport.setFit(first, false);

    world.runUntil(() -> third.leads(GROUP), ofSeconds(1));
  }

  @Test
  void whenAllAreUnfitLeadersStayAndTheDeadAreStillReplaced() {
    cluster.nodes.forEach(node -> cluster.transport.setFit(node, false));
    world.runFor(ofSeconds(5));
    assertThat(cluster.history(GROUP).leaders()).hasSize(1);

    cluster.kill(first);

    world.runUntil(cluster::allAreLed, ofMillis(100));
  }

  @Test
  void anUnfitReplicaLeavesAnElectionToAFitOne() {
    cluster.transport.setFit(second, false);
    world.runFor(ofSeconds(1));

    cluster.kill(first);
    world.runUntil(cluster::allAreLed, ofMillis(100));

    assertThat(cluster.groups).allMatch(third::leads);
  }

  @Test
  void anUnfitReplicaLeadsIfOnlyItCanAndThenTransfersLeadership() {
    cluster.transport.setFit(second, false);
    cluster.transport.isolate(third);
    cluster.commit(GROUP, 1, 0);
    cluster.kill(first);
    cluster.transport.heal();

    world.runUntil(() -> third.leads(GROUP), ofMillis(500));

    assertThat(cluster.history(GROUP).leaders())
        .containsExactly(first.disk(), second.disk(), third.disk());
  }
}
