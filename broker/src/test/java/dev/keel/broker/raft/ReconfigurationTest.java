package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftRpc;
import dev.keel.raft.core.Standing;
import dev.keel.simulator.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Raft membership changes: replicas are added, promoted and removed. */
class ReconfigurationTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = RaftCluster.of(1);
  private final World world = cluster.world;
  private final RaftMachine first = cluster.nodes.get(0);
  private final RaftMachine second = cluster.nodes.get(1);
  private final RaftMachine third = cluster.nodes.get(2);
  private final RaftMachine spare = cluster.addNode();

  @BeforeEach
  void begin() {
    cluster.startAll().commit(GROUP, 3, 0);
  }

  @Test
  void aNewcomerCatchesUpFromASnapshotAndThenCounts() {
    cluster.commit(GROUP, 2_500, 0);
    cluster.kill(third);
    assertThat(cluster.hasAllVoters(GROUP)).isFalse();

    move(spare, third);

    assertThat(spare.replica(GROUP).stateMachine().restores()).isEqualTo(1);
    assertThat(cluster.hasAllVoters(GROUP)).isTrue();
    cluster.kill(first);
    cluster.commit(GROUP, 1, 0);
  }

  @Test
  void aNewcomerDoesNotVoteUntilItHasCaughtUp() {
    cluster.kill(third);
    cluster.transport.isolate(spare);

    order(spare, third);
    world.runFor(ofSeconds(2));

    cluster.commit(GROUP, 1, 0);
  }

  @Test
  void aLeaderThatIsToLeaveTransfersLeadershipToTheNewcomerInItsPlace() {
    move(spare, first);

    assertThat(cluster.history(GROUP).leaders()).containsExactly(first.disk(), spare.disk());
    world.runFor(ofMillis(100));
    assertThat(first.raftLogsOnDisk()).isEmpty();
  }

  @Test
  void aLaterLeaderFinishesAMoveUnasked() {
    cluster.transport.isolate(spare);
    order(spare, first);
    world.runFor(ofMillis(50));

    cluster.kill(first);
    cluster.transport.heal();
    world.runFor(ofSeconds(2));

    assertThat(cluster.hasAllVoters(GROUP)).isTrue();
  }

  @Test
  void aMoveThatIsCalledOffIsUndoneAndNoLateOrderRevivesIt() {
    cluster.transport.isolate(spare);
    ReplicaMove move = order(spare, third);
    world.runFor(ofMillis(50));

    cluster.callOff(GROUP);
    cluster.orderUntilEnded(GROUP);
    cluster.transport.heal();
    cluster.order(first, GROUP, move);
    world.runFor(ofSeconds(1));
    cluster.nodes.forEach(cluster::inform);

    assertThat(cluster.replicaSet(GROUP).disks())
        .containsExactly(first.disk(), second.disk(), third.disk());
    assertThat(cluster.hasAllVoters(GROUP)).isTrue();
  }

  @Test
  void aMoveIsNotReportedMadeUntilItsLastStepIsCommitted() {
    cluster.transport.hold(
        packet ->
            packet.message() instanceof RaftRpc.AppendEntries append
                && append.entries().stream()
                    .anyMatch(
                        entry ->
                            entry.payload() instanceof RaftEntryPayload.MembershipChange change
                                && change.after().on(third.disk()).isEmpty()));
    ReplicaMove move = order(spare, third);
    world.runUntil(() -> !cluster.transport.takeHeld().isEmpty());

    cluster.order(first, GROUP, move);
    world.runFor(ofMillis(50));

    assertThat(cluster.replicaSet(GROUP).move()).isEqualTo(move);
  }

  @Test
  void aMoveOutlastsASnapshotAndAPowerCutOfAll() {
    cluster.kill(spare);
    order(spare, third);
    cluster.commit(GROUP, 2_500, 0);
    cluster.nodes.forEach(node -> node.machine().cutPower());

    List.of(first, second, third).forEach(cluster::start);
    cluster.start(spare);
    cluster.inform(spare);
    world.runFor(ofSeconds(2));
    cluster.kill(third);

    assertThat(cluster.hasAllVoters(GROUP)).isTrue();
  }

  @Test
  void aRaftLogWhoseDeletionACrashUndidIsDeletedAtTheNextStart() {
    third.raftLogs().stick();
    move(spare, third);
    third.machine().cutPower();

    cluster.start(third);
    world.runFor(ofMillis(100));

    assertThat(third.raftLogsOnDisk()).isEmpty();
  }

  @Test
  void aDiskThatJoinsAgainIsNotTakenForItsFormerSelf() {
    cluster.transport.hold(packet -> packet.from().equals(third.disk()));
    cluster.commit(GROUP, 3, 0);
    move(spare, third);
    List<FaultyRaftTransport.Packet> oldAcks = cluster.transport.takeHeld();
    cluster.transport.isolate(third);
    order(third, second);
    world.runFor(ofMillis(50));

    oldAcks.forEach(cluster.transport::deliver);
    world.runFor(ofMillis(50));
    cluster.transport.heal();
    cluster.finishMove(GROUP);

    cluster.converge(GROUP);
    assertThat(cluster.hasAllVoters(GROUP)).isTrue();
  }

  @Test
  void aRemovedReplicaWithAnOldMapDisturbsNobodyAndCleansUpOnceItKnows() {
    cluster.kill(third);
    move(spare, third);
    Term term = cluster.history(GROUP).latestTerm();

    cluster.start(third);
    first.tell(
        raft ->
            raft.receive(
                third.disk(),
                GROUP,
                RaftEnvelope.CODEC.encode(
                    new RaftEnvelope(
                        0,
                        0,
                        new RaftRpc.RequestVote(99, 99, 99, false),
                        new Standing(Tenure.FIRST, true),
                        Tenure.FIRST))));
    world.runFor(ofSeconds(5));
    cluster.inform(third);
    world.runFor(ofMillis(100));

    assertThat(cluster.history(GROUP).latestTerm()).isEqualTo(term);
    assertThat(third.raftLogsOnDisk()).isEmpty();
  }

  @Test
  void aLearnerKeepsNoLeaderInOffice() {
    cluster.transport.hold(
        packet ->
            packet.to().equals(spare.disk())
                && packet.message() instanceof RaftRpc.AppendEntries append
                && !append.entries().isEmpty());
    order(spare, third);
    world.runFor(ofMillis(50));

    cluster.kill(second);
    cluster.kill(third);

    world.runUntil(() -> !first.leads(GROUP), ofSeconds(1));
  }

  @Test
  void aVoterThatHasJustDiedIsNotCountedAsThere() {
    assertThat(cluster.hasAllVoters(GROUP)).isTrue();

    third.machine().cutPower();

    assertThat(cluster.hasAllVoters(GROUP)).isFalse();
  }

  private ReplicaMove order(RaftMachine in, RaftMachine out) {
    cluster.plan(GROUP, in, out);
    cluster.nodes.forEach(cluster::inform);
    ReplicaMove move = requireNonNull(cluster.replicaSet(GROUP).move());
    cluster.order(cluster.leader(GROUP).orElseThrow(), GROUP, move);
    return move;
  }

  private void move(RaftMachine in, RaftMachine out) {
    order(in, out);
    cluster.finishMove(GROUP);
  }
}
