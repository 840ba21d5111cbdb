package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.RaftRpc;
import dev.keel.raft.core.Standing;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = new RaftCluster(1, 3, 1, StorageSettings.DEFAULT).startAll();
  private final World world = cluster.world;
  private final RaftMachine leader = cluster.preferred(GROUP);
  private final RaftMachine follower = cluster.nodes.get(1);
  private final ReplicaProbe replica = leader.replica(GROUP);

  @Test
  void manyCommandsShareAnEntryAndKeepTheirOrder() {
    long before = cluster.transport.messages();

    List<RecordingCallback<Integer>> commands =
        Stream.generate(replica::propose).limit(5_000).toList();
    cluster.await(commands.getLast());

    assertThat(commands).allMatch(RecordingCallback::isOk);
    assertThat(replica.stateMachine().ids()).hasSize(5_000).isSorted();
    assertThat(cluster.transport.messages() - before).isLessThan(30);
  }

  @Test
  void nothingIsAnsweredBeforeTheLeaderHasFlushed() {
    leader.raftLogs().stick();
    RecordingCallback<Integer> command = replica.propose();
    world.runFor(ofMillis(300));
    assertThat(command.isGiven()).isFalse();

    leader.raftLogs().free();

    assertThat(cluster.await(command).isOk()).isTrue();
  }

  @Test
  void nothingIsAnsweredBeforeAFollowerHasFlushed() {
    cluster.others(leader).forEach(node -> node.raftLogs().stick());
    RecordingCallback<Integer> command = replica.propose();
    world.runFor(Duration.ofSeconds(2));
    assertThat(command.isGiven()).isFalse();

    follower.raftLogs().free();

    assertThat(cluster.await(command).isOk()).isTrue();
  }

  @Test
  void aVoteLeavesOnlyOnceItIsFlushed() {
    cluster.nodes.get(2).raftLogs().stick();
    // The first election needed only one follower's vote, so the other's may not have left yet.
    long firstTerm = cluster.history(GROUP).latestTerm().value();
    cluster.transport.hold(
        packet -> packet.message() instanceof RaftRpc.Vote vote && vote.term() > firstTerm);

    cluster.kill(leader);
    world.runFor(ofMillis(200));
    assertThat(cluster.transport.takeHeld()).isEmpty();

    cluster.nodes.get(2).raftLogs().free();
    world.runUntil(() -> !cluster.transport.takeHeld().isEmpty(), ofMillis(10));
  }

  @Test
  void aFullQueueRefusesAndMessagesStaySmall() {
    List<RecordingCallback<Integer>> commands =
        Stream.generate(() -> replica.proposeOfSize(100_000)).limit(200).toList();
    world.runUntil(() -> commands.stream().allMatch(RecordingCallback::isGiven));

    assertThat(commands.subList(0, 160)).allMatch(RecordingCallback::isOk);
    assertThat(commands.getLast().failure().code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(cluster.transport.longestBytes()).isLessThan(2 << 20);
  }

  @Test
  void anOversizedCommandIsRefused() {
    assertThat(cluster.await(replica.proposeOfSize(5 << 20)).failure().code())
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void aDeposedLeaderTellsWhatEnteredItsLogFromWhatDidNot() {
    cluster.transport.isolate(leader);
    List<RecordingCallback<Integer>> commands = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      commands.add(replica.propose());
      world.runFor(ofMillis(1));
    }

    cluster.await(commands.getLast());

    assertThat(commands.getFirst().failure().outcome()).isEqualTo(Outcome.UNKNOWN);
    assertThat(commands.getLast().failure().outcome()).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void whatAnOldTermProposesIsRefusedEvenIfItsLeaderLeadsAgain() {
    var timer = replica.proposeLater();
    cluster.transport.isolate(leader);
    world.runUntil(() -> cluster.allAreLedWithout(leader) && !replica.isLeading());
    cluster.transport.heal();
    world.runUntil(replica::isLeading);

    var late = cluster.await(timer.get());

    assertThat(late.failure().outcome()).isEqualTo(Outcome.REFUSED);
    assertThat(cluster.await(replica.propose()).value()).as("notes in the log").isOne();
  }

  @Test
  void aBrokenStateMachineStopsTheProcess() {
    replica.propose(ListStateMachine.POISON, 0);

    assertThatThrownBy(() -> world.runFor(ofMillis(200)))
        .hasRootCauseMessage("Broken invariant: no note is poisoned");
  }

  @Test
  void strayMessagesAreIgnored() {
    Bytes deposing =
        RaftEnvelope.CODEC.encode(
            new RaftEnvelope(
                0,
                0,
                new RaftRpc.RequestVote(99, 99, 99, false),
                new Standing(Tenure.FIRST, true),
                Tenure.FIRST));
    leader.tell(raft -> raft.receive(follower.disk(), GROUP, Bytes.utf8("not a message")));
    leader.tell(raft -> raft.receive(follower.disk(), new VnodeId(7), deposing));
    leader.tell(raft -> raft.receive(new DiskId(7), GROUP, deposing));

    cluster.commit(GROUP, 1, 0);

    assertThat(requireNonNull(replica.hint()).term()).isEqualTo(new Term(1));
  }

  @Test
  void aGroupOfOneIsRefused() {
    leader.learn(new VnodeId(7), ReplicaSet.initial(List.of(leader.disk())), new RaftHistory());

    assertThatThrownBy(() -> world.runFor(ofMillis(1))).hasMessageContaining("more than one voter");
  }
}
