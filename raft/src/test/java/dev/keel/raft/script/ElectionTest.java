package dev.keel.raft.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.raft.core.HardState;
import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftRpc.PreVote;
import dev.keel.raft.core.RaftRpc.RequestPreVote;
import dev.keel.raft.core.RaftRpc.Vote;
import dev.keel.raft.core.StoredLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTest extends ThreeVoters {
  @Test
  void theLongerLogWinsThoughItsTermIsLower() {
    cluster.connect(a, b);
    a.write("x");
    StoredLog disk = c.copyDisk();
    c.resume(new StoredLog(HardState.initial(9), disk.snapshot(), disk.entries()), c.tenure());

    cluster.connect(b, c);
    cluster.elect(b);

    assertThat(b.node.term()).isEqualTo(10);
    assertThat(b.applied).containsExactly("x");
  }

  @Test
  void aCandidateThatIsCutOffRaisesItsTermNoFurther() {
    cluster.connect(b, c);
    cluster.standUnanswered(b);

    cluster.isolate(b);
    cluster.run(60_000);

    assertThat(b.node.term()).isEqualTo(2);
  }

  @Test
  void manyReconnectionsLeaveOneElectionTimer() {
    cluster.isolate(b);
    b.node.suspect(a.id);
    for (int i = 0; i < 100; i++) {
      b.node.reachable(c.id);
    }
    cluster.deliver();
    cluster.sent.clear();

    cluster.run(1_500);

    assertThat(cluster.sentTo(c, RequestPreVote.class)).hasSizeBetween(5, 10);
  }

  @Test
  void aSuspicionThatAMajoritySharesElectsALeaderAtOnce() {
    cluster.isolate(c);
    a.write("x");
    cluster.connect(b, c);

    b.node.suspect(a.id);
    c.node.suspect(a.id);
    cluster.deliver();

    assertThat(b.leads()).isTrue();
  }

  @Test
  void aSilentLeaderIsReplacedWithinASecond() {
    cluster.isolate(a);

    cluster.run(975);

    assertThat(List.of(b, c)).anyMatch(Replica::leads);
  }

  @Test
  void theSameRandomNumbersGiveTheSameMessages() {
    Cluster one = new Cluster(5);
    Cluster other = new Cluster(5);

    one.run(2_000);
    other.run(2_000);

    assertThat(one.sent).isNotEmpty().isEqualTo(other.sent);
  }

  @Test
  void oneWrongSuspicionDeposesNobody() {
    b.node.suspect(a.id);
    cluster.run(1_000);

    assertThat(b.node.leader()).isEqualTo(a.id);
    assertThat(b.node.term()).isEqualTo(1);
  }

  @Test
  void aVoteCountsHoweverLateASlowDiskSendsIt() {
    cluster.connect(b, c);
    cluster.standUnanswered(b);
    RaftMessage vote = cluster.lastSent(c, b, Vote.class);
    cluster.isolate(c);
    cluster.run(10_000);

    cluster.deliverLate(vote);

    assertThat(b.leads()).isTrue();
    assertThat(b.node.term()).isEqualTo(2);
  }

  @Test
  void aPreVoteForOneTermDoesNotCountTowardTheNext() {
    cluster.connect(b, c);
    cluster.standUnanswered(b);
    RaftMessage preVote = cluster.lastSent(c, b, PreVote.class);
    cluster.isolate(c);
    cluster.run(10_000);

    cluster.deliverLate(preVote);

    assertThat(preVote.rpc()).isEqualTo(new PreVote(2, true));
    assertThat(b.node.term()).isEqualTo(2);
  }

  @Test
  void aVoteLeavesOnlyOnceItIsFlushed() {
    cluster.connect(b, c);
    c.stallDisk();
    assertThat(cluster.canElect(b)).isFalse();
    assertThat(c.node.votedFor()).isEqualTo(b.id);

    c.resumeDisk();
    cluster.deliver();

    assertThat(b.leads()).isTrue();
  }

  @Test
  void aNewLeaderCommitsThoughARoundTripOutlastsTheLeaderTimeout() {
    cluster.connect(b, c);
    cluster.delayBy(400);
    cluster.elect(b);

    b.write("x");
    cluster.run(3_000);

    assertThat(b.leads()).isTrue();
    assertThat(b.applied).containsExactly("x");
  }
}
