package dev.keel.raft.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftRpc.AppendAccepted;
import dev.keel.raft.core.RaftRpc.AppendEntries;
import dev.keel.raft.core.RaftRpc.AppendRejected;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicationTest extends ThreeVoters {
  @Test
  void anEntryCommitsOnlyOnceAMajorityHasFlushedIt() {
    b.stallDisk();
    c.stallDisk();
    a.write("x");
    heartbeat();
    assertThat(a.applied).isEmpty();

    b.resumeDisk();
    cluster.deliver();

    assertThat(a.applied).containsExactly("x");
  }

  @Test
  void anEntryOfAnEarlierTermDoesNotCommitByBeingCounted() {
    cluster.isolate(a);
    a.write("a whole batch".repeat(20_000));
    long index = a.node.lastIndex();
    a.crash();
    cluster.connect(a, b);
    cluster.drop(
        message ->
            message.rpc() instanceof AppendEntries request
                && request.entries().stream().anyMatch(entry -> entry.index() > index));

    cluster.elect(a);
    heartbeat();

    assertThat(b.copyDisk().lastIndex()).isEqualTo(index);
    assertThat(a.node.commitIndex()).isLessThan(index);
  }

  @Test
  void aNewLeaderFindsAFollowerThatIsFarBehindInOneRoundTrip() {
    cluster.isolate(c);
    IntStream.range(0, 1_000).forEach(number -> a.write("x"));

    cluster.connect(b, c);
    cluster.elect(b);

    assertThat(c.node.lastIndex()).isEqualTo(b.node.lastIndex());
    assertThat(cluster.sentTo(b, AppendRejected.class)).hasSize(1);
  }

  @Test
  void aFollowerThatReconnectsCatchesUpWithoutAHeartbeat() {
    cluster.isolate(c);
    a.write("x");
    cluster.connect(a, b, c);

    a.node.reachable(c.id);
    cluster.deliver();

    assertThat(c.applied).containsExactly("x");
  }

  @Test
  void aSilentFollowerIsSentOnlyHeartbeats() {
    cluster.isolate(c);
    cluster.run(1_000);
    cluster.sent.clear();

    a.write("x");
    cluster.run(5_000);

    assertThat(cluster.sentTo(c, AppendEntries.class))
        .isNotEmpty()
        .allMatch(request -> request.entries().isEmpty());
  }

  @Test
  void aBatchCrossesASlowLinkOnce() {
    cluster.delayBy(175);
    cluster.sent.clear();

    a.write("x");
    cluster.run(2_000);

    assertThat(c.applied).containsExactly("x");
    assertThat(cluster.sentTo(c, AppendEntries.class)).flatMap(AppendEntries::entries).hasSize(1);
  }

  @Test
  void aBatchIsSentAgainOnceAHeartbeatShowsThatItWasLost() {
    cluster.sent.clear();
    cluster.isolate(c);
    a.write("x");

    cluster.connect(a, b, c);
    heartbeat();

    assertThat(c.applied).containsExactly("x");
    assertThat(cluster.sentTo(c, AppendEntries.class)).flatMap(AppendEntries::entries).hasSize(2);
  }

  @Test
  void theRefusalOfItsOwnRequestOfAnOldTermDoesNotSetALeaderBack() {
    RaftMessage ofTheFirstTerm = cluster.lastSent(a, b, AppendEntries.class);
    a.crash();
    cluster.elect(a);
    cluster.sent.clear();

    cluster.deliverLate(ofTheFirstTerm);

    assertThat(cluster.sentTo(a, AppendRejected.class)).hasSize(1);
    assertThat(cluster.sentTo(b, AppendEntries.class)).isEmpty();
  }

  @Test
  void aFollowerAcknowledgesOnlyWhatItsLeaderHasSent() {
    RaftMessage firstEntry = cluster.lastSent(a, b, AppendEntries.class);
    a.write("x");
    heartbeat();
    b.compact();
    b.crash();

    cluster.deliverLate(firstEntry);

    assertThat(b.node.commitIndex()).isEqualTo(2);
    assertThat(cluster.sentTo(a, AppendAccepted.class).getLast().flushedIndex()).isEqualTo(1);
  }

  @Test
  void thousandsOfElectionsThatCommitNothingLeaveRoomInTheLog() {
    cluster.drop(message -> message.rpc() instanceof AppendAccepted);
    a.write("x");
    for (int i = 0; i < 10_000; i++) {
      a.crash();
      cluster.elect(a);
    }
    assertThat(a.applied).isEmpty();

    cluster.dropNothing();
    heartbeat();

    assertThat(a.node.commitIndex()).isGreaterThan(10_000);
    assertThat(a.applied).containsExactly("x");
  }

  @Test
  void aBrokenInvariantReachesTheHost() {
    RaftMessage request = cluster.lastSent(a, b, AppendEntries.class);
    var ofASecondLeader =
        new RaftMessage(c.id, b.id, request.standing(), b.tenure(), request.rpc());

    assertThatThrownBy(() -> b.node.step(ofASecondLeader))
        .hasMessageContaining("a term has one leader");
  }
}
