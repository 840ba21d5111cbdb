package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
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
  private final ReplicaProbe seat = leader.seat(GROUP);

  @Test
  void aDelayedReplyToAnOldRoundCannotConfirmANewOne() {
    transport.hold(parcel -> parcel.to().equals(leader.disk()));
    RecordingCallback<Term> old = seat.confirm();
    world.runFor(ofMillis(20));
    List<FaultyRaftTransport.Parcel> oldReplies = transport.takeHeld();

    RecordingCallback<Term> duringOldRound = seat.confirm();
    world.runFor(ofMillis(1));
    oldReplies.forEach(transport::deliver);
    cluster.await(old);
    RecordingCallback<Term> afterOldRound = seat.confirm();
    world.runFor(ofMillis(1));
    oldReplies.forEach(transport::deliver);

    assertThat(old.isOk()).isTrue();
    assertThat(cluster.await(duringOldRound).failure().code()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(cluster.await(afterOldRound).failure().code()).isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void aWokenLeaderConfirmsNothing() {
    assertThat(cluster.await(seat.confirm()).isOk()).isTrue();
    leader.machine().pause();
    transport.isolate(leader);
    world.runFor(ofSeconds(8));
    cluster.commit(GROUP, 1, 0);

    RecordingCallback<Term> queuedAtIt = seat.confirm();
    RecordingCallback<Integer> note = seat.propose();
    transport.heal();
    leader.machine().resume();

    assertThat(cluster.await(queuedAtIt).failure().isRefusal()).isTrue();
    assertThat(cluster.await(note).isOk()).isFalse();
    assertThat(cluster.await(seat.confirm()).failure().isRefusal()).isTrue();
  }

  @Test
  void confirmingWaitsForNoDisk() {
    cluster.sites.forEach(site -> site.ledgers().stick());
    RecordingCallback<Integer> note = seat.propose();
    world.runFor(ofMillis(5));

    for (int i = 0; i < 10; i++) {
      world.runUntil(seat.confirm()::isOk, ofMillis(3));
    }

    assertThat(note.isGiven()).isFalse();
  }

  @Test
  void aPowerCutJustAfterAReceiptCommitsNothingAndRevivesNoOldLeader() {
    RaftMachine heir = cluster.sites.get(1);
    RaftMachine witness = cluster.sites.get(2);
    leader.machine().pause();
    transport.isolate(leader);
    world.runUntil(() -> heir.leads(GROUP));
    witness.ledgers().stick();
    RecordingCallback<Integer> unflushed = heir.seat(GROUP).propose();
    world.runFor(ofSeconds(1));
    assertThat(cluster.await(heir.seat(GROUP).confirm()).isOk()).isTrue();

    witness.machine().cutPower();
    transport.isolate(heir);
    cluster.start(witness);
    RecordingCallback<Term> stale = seat.confirm();
    leader.machine().resume();

    assertThat(cluster.await(stale).failure().isRefusal()).isTrue();
    assertThat(cluster.await(unflushed).isOk()).isFalse();
  }

  @Test
  void oneRoundServesAllWhoWait() {
    world.runFor(ofMillis(30));
    long before = transport.messages();

    List<RecordingCallback<Term>> answers = Stream.generate(seat::confirm).limit(1_000).toList();
    cluster.await(answers.getLast());

    assertThat(answers).allMatch(RecordingCallback::isOk);
    assertThat(transport.messages() - before).isLessThanOrEqualTo(8);
  }

  @Test
  void aProposalThatMeetsARoundDoesNotWaitForAHeartbeat() {
    cluster.commit(GROUP, 1, 0);
    world.runFor(ofMillis(150));
    seat.confirm();
    world.runFor(ofMillis(1));

    transport.hold(
        parcel ->
            parcel.message() instanceof RaftRpc.AppendEntries append
                && !append.entries().isEmpty());
    seat.propose();

    world.runUntil(() -> !transport.takeHeld().isEmpty(), ofMillis(3));
  }
}
