package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.RaftRpc;
import org.junit.jupiter.api.Test;

/** One replica of three is gone, and the other two can elect a leader. */
class UncommittedTermsTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = RaftCluster.of(1).startAll();
  private final RaftMachine second = cluster.nodes.get(1);
  private final RaftMachine third = cluster.nodes.get(2);

  @Test
  void aLogGrowsBeyondItsRingWhileNoTermCommits() {
    cluster.commit(GROUP, 1_950, 0);
    cluster.transport.hold(packet -> packet.message() instanceof RaftRpc.AppendEntries);
    cluster.kill(cluster.preferred(GROUP));
    cluster.world.runFor(ofMinutes(20));
    cluster.transport.heal();
    cluster.world.runFor(ofSeconds(5));
    cluster.commit(GROUP, 1, 0);

    assertThat(cluster.history(GROUP).latestTerm().value()).isGreaterThan(1_000);
    cluster.converge(GROUP);
  }

  @Test
  void aLeaderServesThoughARoundTripOutlastsItsTimeout() {
    cluster.commit(GROUP, 1, 0);
    cluster.transport.setLatency(ofMillis(300));
    cluster.kill(cluster.preferred(GROUP));

    cluster.world.runUntil(() -> second.leads(GROUP) || third.leads(GROUP), ofMinutes(1));
  }
}
