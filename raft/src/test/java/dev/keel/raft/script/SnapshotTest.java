package dev.keel.raft.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.Tenure;
import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftRpc.AppendAccepted;
import dev.keel.raft.core.RaftRpc.AppendEntries;
import dev.keel.raft.core.RaftRpc.InstallSnapshot;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotTest extends ThreeVoters {
  @Test
  void aFollowerCatchesUpAfterTwoSnapshotsInQuickSuccession() {
    leaveBehind(c, "x");
    a.write("y");
    a.compact();

    cluster.connect(a, b, c);
    heartbeat();

    assertThat(c.applied).containsExactly("x", "y");
  }

  @Test
  void eachChunkCrossesASlowLinkOnce() {
    leaveBehind(c, "x", "y", "z");
    cluster.connect(a, b, c);
    cluster.delayBy(175);

    cluster.runUntil(() -> !c.applied.isEmpty());

    assertThat(c.applied).containsExactly("x", "y", "z");
    assertThat(chunksSentTo(c)).isEqualTo(3);
  }

  @Test
  void aTransferEndsThoughTheLeaderTakesSnapshotsFaster() {
    leaveBehind(c, "x", "y", "z");
    cluster.connect(a, b, c);
    cluster.delayBy(100);
    cluster.runUntil(() -> chunksSentTo(c) == 1);

    for (int i = 0; i < 10; i++) {
      a.write("more");
      cluster.run(200);
      a.compact();
    }

    assertThat(c.applied).startsWith("x", "y", "z", "more");
    assertThat(chunksSentTo(c)).isEqualTo(3);
  }

  @Test
  void aFollowerThatHasGivenUpOnItsLeaderTakesALateChunk() {
    RaftMessage lastChunk = interruptTransfer();
    cluster.runUntil(() -> c.node.leader() == null);

    cluster.deliverLate(lastChunk);

    assertThat(c.applied).containsExactly("x", "y");
  }

  @Test
  void partOfADeposedLeadersSnapshotDoesNotHoldUpTheNextLeadersOlderOne() {
    cluster.isolate(c);
    a.write("w");
    heartbeat();
    b.compact();
    interruptTransfer();

    cluster.connect(b, c);
    cluster.elect(b);
    heartbeat();

    assertThat(c.applied).containsExactly("w", "x", "y");
  }

  @Test
  void aFollowerAnswersTheOfferOfASnapshotThatItHasPassed() {
    RaftMessage lastChunk = interruptTransfer();
    cluster.connect(a, b, c);
    a.write("z");
    heartbeat();
    cluster.sent.clear();

    cluster.deliverLate(lastChunk);

    assertThat(cluster.sentTo(a, AppendAccepted.class)).hasSize(1);
    assertThat(c.applied).containsExactly("x", "y", "z");
  }

  @Test
  void aCandidateTakesASnapshotAndKeepsItsVote() {
    a.write("x");
    heartbeat();
    cluster.connect(b, c);
    cluster.standUnanswered(b);

    b.compact();
    b.crash();
    cluster.deliver();

    assertThat(b.applied).containsExactly("x");
    assertThat(b.node.votedFor()).isEqualTo(b.id);
  }

  @Test
  void aSnapshotAdmitsNoTenureWhoseEntryComesAfterIt() {
    cluster.isolate(b);
    a.write("x");
    cluster.run(1_000);
    b.losePower();
    cluster.connect(a, b);
    cluster.drop(
        message -> message.rpc() instanceof AppendEntries request && !request.entries().isEmpty());
    heartbeat();
    assertThat(a.node.configuration().tenureOf(b.id)).isEqualTo(b.tenure());

    a.compact();

    assertThat(a.copyDisk().snapshot().configuration().tenureOf(b.id)).isEqualTo(Tenure.FIRST);
  }

  @Test
  void aSnapshotThatCoversAnAdmissionAdmitsItsReceiver() {
    leaveBehind(b, "x");
    b.losePower();
    cluster.connect(a, b, c);
    cluster.drop(
        message -> message.rpc() instanceof InstallSnapshot request && request.chunk() != null);
    heartbeat();
    cluster.dropNothing();
    cluster.connect(a, c);
    a.crash();
    cluster.elect(a);
    leaveBehind(b, "y");
    assertThat(b.isAdmitted()).isFalse();

    cluster.connect(a, b, c);
    heartbeat();

    assertThat(b.isAdmitted()).isTrue();
    assertThat(b.copyDisk().entries()).isEmpty();
  }

  /** The leader commits these commands without the follower, and keeps only a snapshot of them. */
  private void leaveBehind(Replica follower, String... commands) {
    cluster.isolate(follower);
    Stream.of(commands).forEach(a::write);
    cluster.run(1_000);
    a.compact();
  }

  /** Cuts c off when it lacks only the last chunk of a snapshot, and returns that. */
  private RaftMessage interruptTransfer() {
    leaveBehind(c, "x", "y");
    cluster.connect(a, b, c);
    cluster.drop(
        message ->
            message.rpc() instanceof InstallSnapshot request
                && request.number() == request.chunkCount() - 1);
    a.node.reachable(c.id);
    cluster.deliver();
    cluster.isolate(c);
    cluster.dropNothing();
    return cluster.lastSent(a, c, InstallSnapshot.class);
  }

  private long chunksSentTo(Replica follower) {
    return cluster.sentTo(follower, InstallSnapshot.class).stream()
        .filter(request -> request.chunk() != null)
        .count();
  }
}
