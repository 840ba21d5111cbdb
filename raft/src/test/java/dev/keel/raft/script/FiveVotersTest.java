package dev.keel.raft.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.raft.core.StoredLog;
import org.junit.jupiter.api.Test;

class FiveVotersTest {
  private final Cluster cluster = new Cluster(5);
  private final Replica a = cluster.replica(0);
  private final Replica b = cluster.replica(1);
  private final Replica c = cluster.replica(2);
  private final Replica d = cluster.replica(3);
  private final Replica e = cluster.replica(4);

  @Test
  void aForgottenVoteElectsNoSecondLeaderInItsTerm() {
    StoredLog beforeTheVote = b.copyDisk();
    cluster.connect(a, b, c);
    cluster.elect(a);

    b.restore(beforeTheVote);
    cluster.connect(b, d, e);

    assertThat(cluster.canElect(b)).isFalse();
    assertThat(cluster.canElect(d)).isFalse();
  }

  @Test
  void oneEmptyDiskDoesNotEndTheWaitForAnotherThatIsSilent() {
    b.losePower();
    d.giveUp();
    cluster.isolate(e);

    assertThat(cluster.canElect(a)).isFalse();
    assertThat(a.node.awaitedVoters()).containsExactly(e.id);
  }
}
