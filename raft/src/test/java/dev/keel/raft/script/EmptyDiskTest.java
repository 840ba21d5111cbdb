package dev.keel.raft.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.Term;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftRpc.AppendEntries;
import dev.keel.raft.core.StoredLog;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EmptyDiskTest extends ThreeVoters {
  private static final long AFTER_A_JUMP = Term.NONE.afterJump().value();

  @Test
  void twoAdmittedVotersNeedNoJump() {
    a.giveUp();

    cluster.elect(b);

    assertThat(b.node.term()).isEqualTo(2);
  }

  @Test
  void anElectionThatNeedsAnEmptyDiskJumpsAndKeepsWhatASurvivorHolds() {
    cluster.connect(a, b);
    a.write("x");
    b.losePower();
    cluster.connect(b, c);
    a.giveUp();

    assertThat(cluster.canElect(c)).isFalse();
    cluster.elect(b);

    assertThat(b.node.term()).isEqualTo(AFTER_A_JUMP);
    assertThat(b.applied).containsExactly("x");
    assertThat(b.isAdmitted()).isTrue();
  }

  @Test
  void aSittingLeaderCountsAnEmptyDiskOnlyAfterAnElectionThatJumps() {
    StoredLog beforeTheElection = b.copyDisk();
    cluster.connect(b, c);
    cluster.elect(c);
    c.write("lost");
    b.restore(beforeTheElection);
    c.giveUp();
    cluster.connect(a, b);

    a.write("x");
    assertThat(a.applied).isEmpty();
    assertThat(a.canRead()).isFalse();

    cluster.runUntil(() -> a.applied.contains("x"));
    assertThat(a.node.lastCommittedTerm()).isGreaterThanOrEqualTo(AFTER_A_JUMP);
  }

  @Test
  void aMajorityMustReallyAnswer() {
    addLearner();
    beginToReplace(a);
    a.giveUp();
    b.giveUp();

    assertThat(cluster.canElect(c)).isFalse();
  }

  @Test
  void aRestoredVoterRevivesNoConfigurationWhoseRemovedVoterIsSilent() {
    StoredLog beforeTheMove = a.copyDisk();
    cluster.isolate(b);
    addLearner();
    beginToReplace(c);
    a.reconfigure(RaftConfiguration::finished);
    assertThat(a.node.isChangingMembers()).isFalse();

    a.restore(beforeTheMove);
    cluster.connect(a, b);

    assertThat(cluster.canElect(a)).isFalse();
    assertThat(cluster.canElect(b)).isFalse();
    cluster.connect(a, b, d);
    assertThat(cluster.canElect(d)).isTrue();
  }

  @Test
  void aLearnerThatHasAppliedALostEntryIsObsolete() {
    addLearner();
    StoredLog beforeTheWrite = b.copyDisk();
    cluster.isolate(c);
    a.write("lost");
    assertThat(d.applied).containsExactly("lost");
    b.restore(beforeTheWrite);
    a.giveUp();

    cluster.connect(b, c, d);
    cluster.elect(c);

    assertThat(d.node.isObsolete()).isTrue();
  }

  @Test
  void aLearnerThatHasALostEntryVotesForTheHolderOfItsPromotion() {
    addLearner();
    StoredLog beforeTheElection = b.copyDisk();
    cluster.isolate(a);
    beginToReplace(b);
    cluster.elect(c);
    c.write("lost");
    assertThat(d.applied).containsExactly("lost");
    b.restore(beforeTheElection);
    c.giveUp();
    a.crash();
    cluster.connect(a, b, d);

    cluster.elect(a);

    assertThat(a.node.term()).isEqualTo(AFTER_A_JUMP);
    assertThat(d.node.isObsolete()).isTrue();
  }

  @Test
  void aLearnersVoteElectsNobodyWhoLacksWhatASurvivingVoterHolds() {
    addLearner();
    cluster.isolate(a);
    beginToReplace(b);
    cluster.elect(c);
    c.write("x");
    c.giveUp();
    a.crash();
    cluster.connect(a, b, d);

    assertThat(cluster.canElect(a)).isFalse();
    cluster.elect(b);
    assertThat(b.applied).containsExactly("x");
  }

  @Test
  void aLearnerIsObsoleteIfItsLeaderHasALongerLogOfAnEarlierTerm() {
    StoredLog beforeTheElection = b.copyDisk();
    cluster.isolate(a);
    Stream.of("w", "x", "y", "z").forEach(a::write);
    cluster.elect(c);
    c.reconfigure(now -> now.withLearner(d.id));
    b.restore(beforeTheElection);
    c.giveUp();
    a.reconfigure(now -> now.withLearner(d.id));
    cluster.connect(a, b);
    cluster.runUntil(() -> a.applied.contains("z"));
    Replica leader = a.leads() ? a : b;
    var afterTheOldTail = new AppendEntries(leader.node.term(), 0, 1, 5, 1, 5, List.of());

    cluster.deliverLate(
        new RaftMessage(leader.id, d.id, leader.node.standing(), d.tenure(), afterTheOldTail));

    assertThat(d.node.isObsolete()).isTrue();
  }
}
