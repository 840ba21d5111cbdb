package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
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
  private final RaftMachine follower = cluster.sites.get(1);
  private final ReplicaProbe seat = leader.seat(GROUP);

  @Test
  void manyCommandsShareAnEntryAndKeepTheirOrder() {
    long before = cluster.transport.messages();

    List<RecordingCallback<Integer>> notes = Stream.generate(seat::propose).limit(5_000).toList();
    cluster.await(notes.getLast());

    assertThat(notes).allMatch(RecordingCallback::isOk);
    assertThat(seat.notebook().ids()).hasSize(5_000).isSorted();
    assertThat(cluster.transport.messages() - before).isLessThan(30);
  }

  @Test
  void nothingIsAnsweredBeforeTheLeaderHasFlushed() {
    leader.ledgers().stick();
    RecordingCallback<Integer> note = seat.propose();
    world.runFor(ofMillis(300));
    assertThat(note.isGiven()).isFalse();

    leader.ledgers().free();

    assertThat(cluster.await(note).isOk()).isTrue();
  }

  @Test
  void nothingIsAnsweredBeforeAFollowerHasFlushed() {
    cluster.others(leader).forEach(site -> site.ledgers().stick());
    RecordingCallback<Integer> note = seat.propose();
    world.runFor(Duration.ofSeconds(2));
    assertThat(note.isGiven()).isFalse();

    follower.ledgers().free();

    assertThat(cluster.await(note).isOk()).isTrue();
  }

  @Test
  void aVoteLeavesOnlyOnceItIsFlushed() {
    cluster.sites.get(2).ledgers().stick();
    cluster.transport.hold(parcel -> parcel.message() instanceof RaftRpc.Vote);

    cluster.kill(leader);
    world.runFor(ofMillis(200));
    assertThat(cluster.transport.takeHeld()).isEmpty();

    cluster.sites.get(2).ledgers().free();
    world.runUntil(() -> !cluster.transport.takeHeld().isEmpty(), ofMillis(10));
  }

  @Test
  void aFullQueueRefusesAndMessagesStaySmall() {
    List<RecordingCallback<Integer>> notes =
        Stream.generate(() -> seat.proposeOfSize(100_000)).limit(200).toList();
    world.runUntil(() -> notes.stream().allMatch(RecordingCallback::isGiven));

    assertThat(notes.subList(0, 160)).allMatch(RecordingCallback::isOk);
    assertThat(notes.getLast().failure().code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(cluster.transport.longestBytes()).isLessThan(2 << 20);
  }

  @Test
  void anOversizedCommandIsRefused() {
    assertThat(cluster.await(seat.proposeOfSize(5 << 20)).failure().code())
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void aDeposedLeaderTellsWhatEnteredItsLogFromWhatDidNot() {
    cluster.transport.isolate(leader);
    List<RecordingCallback<Integer>> notes = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      notes.add(seat.propose());
      world.runFor(ofMillis(1));
    }

    cluster.await(notes.getLast());

    assertThat(notes.getFirst().failure().outcome()).isEqualTo(Outcome.UNKNOWN);
    assertThat(notes.getLast().failure().outcome()).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void whatAnOldTermProposesIsRefusedEvenIfItsLeaderLeadsAgain() {
    var timer = seat.proposeLater();
    cluster.transport.isolate(leader);
    world.runUntil(() -> cluster.allAreLedWithout(leader) && !seat.isLeading());
    cluster.transport.heal();
    world.runUntil(seat::isLeading);

    var late = cluster.await(timer.get());

    assertThat(late.failure().outcome()).isEqualTo(Outcome.REFUSED);
    assertThat(cluster.await(seat.propose()).value()).as("notes in the log").isOne();
  }

  @Test
  void aBrokenStateMachineStopsTheProcess() {
    seat.propose(ListStateMachine.POISON, 0);

    assertThatThrownBy(() -> world.runFor(ofMillis(200)))
        .hasRootCauseMessage("Broken invariant: no note is poisoned");
  }

  @Test
  void strayMessagesAreIgnored() {
    Bytes deposing =
        RaftEnvelope.CODEC.encode(
            new RaftEnvelope(0, 0, new RaftRpc.RequestVote(99, 99, 99, false)));
    leader.tell(raft -> raft.receive(follower.disk(), GROUP, Bytes.utf8("not a message")));
    leader.tell(raft -> raft.receive(follower.disk(), new VnodeId(7), deposing));
    leader.tell(raft -> raft.receive(new DiskId(7), GROUP, deposing));

    cluster.commit(GROUP, 1, 0);

    assertThat(requireNonNull(seat.hint()).term()).isEqualTo(new Term(1));
  }

  @Test
  void aGroupOfOneIsRefused() {
    leader.learn(new VnodeId(7), ReplicaSet.initial(List.of(leader.disk())), new RaftHistory());

    assertThatThrownBy(() -> world.runFor(ofMillis(1))).hasMessageContaining("more than one voter");
  }
}
