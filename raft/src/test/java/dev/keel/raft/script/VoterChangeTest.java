package dev.keel.raft.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftNode.Role;
import dev.keel.raft.core.RaftRpc.AppendEntries;
import dev.keel.raft.core.RaftRpc.InstallSnapshot;
import dev.keel.raft.core.RaftRpc.Vote;
import dev.keel.raft.core.StoredLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoterChangeTest extends ThreeVoters {
  @Test
  void twoOfFourVotersNeitherCommitNorRead() {
    addLearner();
    a.reconfigure(now -> now.joint(List.of(d.id), List.of()));
    a.reconfigure(RaftConfiguration::finished);
    cluster.connect(a, b);

    a.write("x");

    assertThat(a.applied).isEmpty();
    assertThat(a.canRead()).isFalse();
  }

  @Test
  void aReplicaThatIsNoVoterNeverStands() {
    addLearner();
    cluster.isolate(a);

    assertThat(cluster.canElect(d)).isFalse();
    assertThat(d.node.configuration().learners()).containsExactly(d.id);
    assertThat(d.node.role()).isEqualTo(Role.FOLLOWER);
  }

  @Test
  void aLearnerKeepsNoLeaderInOffice() {
    addLearner();
    cluster.connect(a, d);

    cluster.run(1_000);

    assertThat(a.leads()).isFalse();
  }

  @Test
  void aLearnerIsSentOnlyCommittedEntries() {
    addLearner();
    cluster.connect(a, d);

    a.write("x");
    heartbeat();

    assertThat(d.node.lastIndex()).isEqualTo(a.node.commitIndex()).isLessThan(a.node.lastIndex());
  }

  @Test
  void aSnapshotSparesTheEntriesThatALearnerStillNeeds() {
    addLearner();
    cluster.isolate(d);
    a.write("x");
    a.compact();

    cluster.connect(a, b, c, d);
    heartbeat();

    assertThat(d.applied).containsExactly("x");
    assertThat(cluster.sentTo(d, InstallSnapshot.class)).isEmpty();
  }

  @Test
  void theTwoVotersThatStayAreAQuorumThroughoutASwap() {
    addLearner();
    cluster.connect(a, b);

    beginToReplace(c);
    a.crash();
    cluster.elect(b);
    b.reconfigure(RaftConfiguration::finished);
    b.write("x");

    assertThat(b.applied).containsExactly("x");
    assertThat(b.node.configuration().voters()).containsExactly(a.id, b.id, d.id);
  }

  @Test
  void anUnadmittedVoterMakesNoMajorityOfTheOldVoters() {
    addLearner();
    beginToReplace(c);
    cluster.isolate(c);
    b.losePower();

    a.write("x");

    assertThat(b.node.lastIndex()).isEqualTo(a.node.lastIndex());
    assertThat(a.applied).isEmpty();
  }

  @Test
  void aRestoredNewVoterMakesNoMajorityOfTheNewVoters() {
    addLearner();
    beginToReplace(c);
    StoredLog whileJoint = d.copyDisk();
    cluster.connect(a, d);
    a.reconfigure(RaftConfiguration::finished);
    a.write("x");
    assertThat(a.applied).containsExactly("x");

    d.restore(whileJoint);
    cluster.connect(b, c, d);

    assertThat(cluster.canElect(b)).isFalse();
  }

  @Test
  void aJointConfigurationIsLeftOnlyOnceItIsCommitted() {
    addLearner();
    cluster.connect(a, d);
    beginToReplace(c);

    assertThatThrownBy(() -> a.reconfigure(RaftConfiguration::finished))
        .hasMessageContaining("one committed step at a time");
  }

  @Test
  void aNewLeaderChangesNoVoterBeforeItHasCommittedInItsOwnTerm() {
    addLearner();
    beginToReplace(c);
    cluster.isolate(a);
    a.reconfigure(RaftConfiguration::finished);
    cluster.drop(message -> message.rpc() instanceof AppendEntries);
    cluster.elect(b);

    assertThat(b.node.isChangingMembers()).isFalse();
    assertThatThrownBy(() -> b.reconfigure(RaftConfiguration::undone))
        .hasMessageContaining("one committed step at a time");
  }

  @Test
  void theVoteOfALaterIncarnationDoesNotCountForAnEarlierOne() {
    cluster.connect(b, c);
    cluster.standUnanswered(b);
    RaftMessage vote = cluster.lastSent(c, b, Vote.class);
    var rejoined = new ReplicaIncarnation(c.id.disk(), 7);

    cluster.deliverLate(new RaftMessage(rejoined, b.id, vote.standing(), b.tenure(), vote.rpc()));

    assertThat(b.leads()).isFalse();
  }

  @Test
  void aDiskThatJoinsAgainIsNotAdmittedByItsFormerReplicasEntry() {
    d.losePower();
    addLearner();
    heartbeat();
    assertThat(d.isAdmitted()).isTrue();
    a.write("x");
    a.compact();
    a.reconfigure(now -> now.withoutLearner(d.id));
    Replica again = cluster.successorOf(d);

    var snapshot = a.node.stored().snapshot();
    again.resume(new StoredLog(again.copyDisk().state(), snapshot, List.of()), d.tenure());
    assertThat(again.isAdmitted()).isFalse();

    a.reconfigure(now -> now.withLearner(again.id));
    heartbeat();
    assertThat(again.isAdmitted()).isTrue();
  }
}
