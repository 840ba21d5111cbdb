package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.RaftRpc;
import dev.keel.simulator.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadIndexTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = RaftCluster.of(1).startAll();
  private final World world = cluster.world;
  private final FaultyRaftTransport transport = cluster.transport;
  private final RaftMachine leader = cluster.preferred(GROUP);
  private final ReplicaProbe replica = leader.replica(GROUP);

  @Test
  void aDelayedReplyToAnOldRoundCannotConfirmANewOne() {
    transport.hold(packet -> packet.to().equals(leader.disk()));
    RecordingCallback<Term> old = replica.confirm();
    world.runFor(ofMillis(20));
    List<FaultyRaftTransport.Packet> oldReplies = transport.takeHeld();

    RecordingCallback<Term> duringOldRound = replica.confirm();
    world.runFor(ofMillis(1));
    oldReplies.forEach(transport::deliver);
    cluster.await(old);
    RecordingCallback<Term> afterOldRound = replica.confirm();
    world.runFor(ofMillis(1));
    oldReplies.forEach(transport::deliver);

    assertThat(old.isOk()).isTrue();
    assertThat(cluster.await(duringOldRound).failure().code()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(cluster.await(afterOldRound).failure().code()).isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void aWokenLeaderConfirmsNothing() {
    assertThat(cluster.await(replica.confirm()).isOk()).isTrue();
    leader.machine().pause();
    transport.isolate(leader);
    world.runFor(ofSeconds(8));
    cluster.commit(GROUP, 1, 0);

    RecordingCallback<Term> queuedAtIt = replica.confirm();
    RecordingCallback<Integer> command = replica.propose();
    transport.heal();
    leader.machine().resume();

    assertThat(cluster.await(queuedAtIt).failure().isRefusal()).isTrue();
    assertThat(cluster.await(command).isOk()).isFalse();
    assertThat(cluster.await(replica.confirm()).failure().isRefusal()).isTrue();
  }

  @Test
  void confirmingWaitsForNoDisk() {
    cluster.nodes.forEach(node -> node.raftLogs().stick());
    RecordingCallback<Integer> command = replica.propose();
    world.runFor(ofMillis(5));

    for (int i = 0; i < 10; i++) {
      world.runUntil(replica.confirm()::isOk, ofMillis(3));
    }

    assertThat(command.isGiven()).isFalse();
  }

  @Test
  void aPowerCutJustAfterATermOnlyAckCommitsNothingAndRevivesNoOldLeader() {
    RaftMachine target = cluster.nodes.get(1);
    RaftMachine follower = cluster.nodes.get(2);
    leader.machine().pause();
    transport.isolate(leader);
    world.runUntil(() -> target.leads(GROUP));
    follower.raftLogs().stick();
    RecordingCallback<Integer> unflushed = target.replica(GROUP).propose();
    world.runFor(ofSeconds(1));
    assertThat(cluster.await(target.replica(GROUP).confirm()).isOk()).isTrue();

    follower.machine().cutPower();
    transport.isolate(target);
    cluster.start(follower);
    RecordingCallback<Term> stale = replica.confirm();
    leader.machine().resume();

    assertThat(cluster.await(stale).failure().isRefusal()).isTrue();
    assertThat(cluster.await(unflushed).isOk()).isFalse();
  }

  @Test
  void oneRoundServesAllWhoWait() {
    world.runFor(ofMillis(30));
    long before = transport.messages();

    List<RecordingCallback<Term>> answers = Stream.generate(replica::confirm).limit(1_000).toList();
    cluster.await(answers.getLast());

    assertThat(answers).allMatch(RecordingCallback::isOk);
    assertThat(transport.messages() - before).isLessThanOrEqualTo(8);
  }

  @Test
  void aProposalThatMeetsARoundDoesNotWaitForAHeartbeat() {
    cluster.commit(GROUP, 1, 0);
    world.runFor(ofMillis(150));
    replica.confirm();
    world.runFor(ofMillis(1));

    transport.hold(
        packet ->
            packet.message() instanceof RaftRpc.AppendEntries append
                && !append.entries().isEmpty());
    replica.propose();

    world.runUntil(() -> !transport.takeHeld().isEmpty(), ofMillis(3));
  }
}
