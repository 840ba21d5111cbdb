package dev.keel.raft.script;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.Tenure;
import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftNode.Role;
import dev.keel.raft.core.RaftRpc.AppendAccepted;
import dev.keel.raft.core.RaftRpc.AppendEntries;
import dev.keel.raft.core.RaftRpc.PreVote;
import dev.keel.raft.core.RaftRpc.Vote;
import dev.keel.raft.core.StoredLog;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestartRuleTest extends ThreeVoters {
  @Test
  void aRestoredVoterAndALaggingOneWaitForTheThirdAndLoseNothing() {
    StoredLog beforeTheWrite = b.copyDisk();
    cluster.connect(a, b);
    a.write("x");
    b.restore(beforeTheWrite);

    cluster.connect(b, c);
    assertThat(cluster.canElect(b)).isFalse();
    assertThat(cluster.canElect(c)).isFalse();
    assertThat(c.node.awaitedVoters()).containsExactly(a.id);

    cluster.connect(a, b, c);
    cluster.runUntil(b::isAdmitted);
    assertThat(b.applied).containsExactly("x");
  }

  @Test
  void afterAPowerCutOfAllVotersAllOfThemElectALeaderAndAreAdmitted() {
    a.write("x");
    Stream.of(a, b, c).forEach(Replica::losePower);

    cluster.elect(b);

    assertThat(List.of(a, b, c)).allMatch(Replica::isAdmitted);
    assertThat(b.applied).containsExactly("x");
  }

  @Test
  void admittedVotersThatAreKilledNeedNoThird() {
    Stream.of(a, b, c).forEach(Replica::losePower);
    cluster.elect(a);
    cluster.isolate(a);

    b.crash();
    c.crash();
    cluster.elect(b);
    b.write("x");

    assertThat(b.applied).containsExactly("x");
  }

  @Test
  void aVoterIsNotAdmittedByCatchingUpFromALeaderThatItsForgottenVoteDeposes() {
    StoredLog beforeTheVote = b.copyDisk();
    cluster.connect(b, c);
    cluster.standUnanswered(c);
    b.restore(beforeTheVote);

    cluster.connect(a, b);
    a.write("x");
    cluster.deliverLate(cluster.lastSent(b, c, Vote.class));

    assertThat(c.leads()).isTrue();
    assertThat(b.node.configuration().tenureOf(b.id)).isEqualTo(b.tenure());
    assertThat(b.isAdmitted()).isFalse();
    assertThat(a.applied).isEmpty();
  }

  @Test
  void aStaleProofDoesNotCountOnceTheLogNamesALaterTenure() {
    StoredLog onTheOldMachine = b.copyDisk();
    b.losePower();
    cluster.runUntil(b::isAdmitted);
    cluster.connect(a, b);
    a.write("x");
    assertThat(a.applied).containsExactly("x");

    b.resume(onTheOldMachine, Tenure.FIRST);
    cluster.connect(b, c);

    assertThat(cluster.canElect(c)).isFalse();
    assertThat(cluster.canElect(b)).isFalse();
  }

  @Test
  void aLogNeverGoesBackToAnEarlierTenure() {
    StoredLog onTheOldMachine = b.copyDisk();
    b.losePower();
    cluster.runUntil(b::isAdmitted);
    Tenure later = b.tenure();

    b.resume(onTheOldMachine, Tenure.FIRST);
    a.crash();
    cluster.elect(a);

    assertThat(a.node.configuration().tenureOf(b.id)).isEqualTo(later);
    assertThat(b.node.latestTenure()).isEqualTo(later);
  }

  @Test
  void aNewTenureGetsNoCreditForWhatTheLastHasFlushed() {
    StoredLog beforeTheWrite = b.copyDisk();
    a.write("x");
    RaftMessage acknowledgment = cluster.lastSent(b, a, AppendAccepted.class);
    b.restore(beforeTheWrite);
    b.stallDisk();
    heartbeat();

    cluster.deliverLate(acknowledgment);

    assertThat(requireNonNull(a.node.follower(b.id)).matchIndex())
        .isEqualTo(beforeTheWrite.lastIndex());
  }

  @Test
  void aRestoredLeaderDoesNotWinItsTermAgain() {
    StoredLog beforeItStood = b.copyDisk();
    a.crash();
    cluster.drop(message -> message.rpc() instanceof AppendEntries);
    cluster.sent.clear();
    cluster.elect(b);
    List<RaftMessage> answers =
        cluster.sent.stream()
            .filter(message -> message.rpc() instanceof PreVote || message.rpc() instanceof Vote)
            .toList();

    b.restore(beforeItStood);
    b.node.reachable(c.id);
    answers.forEach(b.node::step);
    cluster.deliver();

    assertThat(b.node.term()).isEqualTo(2);
    assertThat(b.node.role()).isEqualTo(Role.CANDIDATE);
  }
}
