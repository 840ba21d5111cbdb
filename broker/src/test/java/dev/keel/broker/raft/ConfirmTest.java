package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.simulator.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConfirmTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = RaftCluster.of(1).startAll();
  private final World world = cluster.world;
  private final Wires wires = cluster.wires;
  private final Site leader = cluster.preferred(GROUP);
  private final Seat seat = leader.seat(GROUP);

  @Test
  void aDelayedReplyToAnOldRoundCannotConfirmANewOne() {
    wires.hold(parcel -> parcel.to().equals(leader.disk()));
    Answer<Term> old = seat.confirm();
    world.runFor(ofMillis(20));
    List<Wires.Parcel> oldReplies = wires.takeHeld();

    Answer<Term> duringOldRound = seat.confirm();
    world.runFor(ofMillis(1));
    oldReplies.forEach(wires::deliver);
    cluster.await(old);
    Answer<Term> afterOldRound = seat.confirm();
    world.runFor(ofMillis(1));
    oldReplies.forEach(wires::deliver);

    assertThat(old.isOk()).isTrue();
    assertThat(cluster.await(duringOldRound).failure().code()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(cluster.await(afterOldRound).failure().code()).isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void aWokenLeaderConfirmsNothing() {
    assertThat(cluster.await(seat.confirm()).isOk()).isTrue();
    leader.machine().pause();
    wires.isolate(leader);
    world.runFor(ofSeconds(8));
    cluster.commit(GROUP, 1, 0);

    Answer<Term> queuedAtIt = seat.confirm();
    Answer<Integer> note = seat.propose();
    wires.heal();
    leader.machine().resume();

    assertThat(cluster.await(queuedAtIt).failure().isRefusal()).isTrue();
    assertThat(cluster.await(note).isOk()).isFalse();
    assertThat(cluster.await(seat.confirm()).failure().isRefusal()).isTrue();
  }

  @Test
  void confirmingWaitsForNoDisk() {
    cluster.sites.forEach(site -> site.ledgers().stick());
    Answer<Integer> note = seat.propose();
    world.runFor(ofMillis(5));

    for (int i = 0; i < 10; i++) {
      world.runUntil(seat.confirm()::isOk, ofMillis(3));
    }

    assertThat(note.isGiven()).isFalse();
  }

  @Test
  void aPowerCutJustAfterAReceiptCommitsNothingAndRevivesNoOldLeader() {
    Site heir = cluster.sites.get(1);
    Site witness = cluster.sites.get(2);
    leader.machine().pause();
    wires.isolate(leader);
    world.runUntil(() -> heir.leads(GROUP));
    witness.ledgers().stick();
    Answer<Integer> unflushed = heir.seat(GROUP).propose();
    world.runFor(ofSeconds(1));
    assertThat(cluster.await(heir.seat(GROUP).confirm()).isOk()).isTrue();

    witness.machine().cutPower();
    wires.isolate(heir);
    cluster.start(witness);
    Answer<Term> stale = seat.confirm();
    leader.machine().resume();

    assertThat(cluster.await(stale).failure().isRefusal()).isTrue();
    assertThat(cluster.await(unflushed).isOk()).isFalse();
  }

  @Test
  void oneRoundServesAllWhoWait() {
    world.runFor(ofMillis(30));
    long before = wires.messages();

    List<Answer<Term>> answers = Stream.generate(seat::confirm).limit(1_000).toList();
    cluster.await(answers.getLast());

    assertThat(answers).allMatch(Answer::isOk);
    assertThat(wires.messages() - before).isLessThanOrEqualTo(8);
  }

  @Test
  void aProposalThatMeetsARoundDoesNotWaitForAHeartbeat() {
    cluster.commit(GROUP, 1, 0);
    world.runFor(ofMillis(150));
    seat.confirm();
    world.runFor(ofMillis(1));

    wires.hold(
        parcel -> parcel.message() instanceof RaftRpc.Append append && !append.entries().isEmpty());
    seat.propose();

    world.runUntil(() -> !wires.takeHeld().isEmpty(), ofMillis(3));
  }
}
