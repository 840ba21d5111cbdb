package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.simulator.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who leads, and how soon. Every duration here is simulated time. */
class ElectionTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = RaftCluster.of(12);
  private final World world = cluster.world;
  private final RaftMachine first = cluster.sites.get(0);
  private final RaftMachine second = cluster.sites.get(1);
  private final RaftMachine third = cluster.sites.get(2);

  @Test
  void preferredReplicasWinAtFoundingThoughTheyStartApart() {
    for (RaftMachine site : cluster.sites.reversed()) {
      world.runFor(ofMillis(300));
      cluster.start(site);
    }

    world.runUntil(cluster::allAreLedByPreferred, ofMillis(300));

    assertThat(leaderships()).isEqualTo(cluster.groups.size());
  }

  @Test
  void preferredReplicasWinAfterAPowerCutOfAll() {
    cluster.startAll().groups.forEach(group -> cluster.commit(group, 3, 0));
    cluster.groups.forEach(cluster::converge);
    cluster.sites.forEach(site -> site.machine().cutPower());

    cluster.sites.forEach(cluster::start);
    world.runUntil(cluster::allAreLedByPreferred, ofMillis(300));

    assertThat(first.seat(GROUP).notebook().ids()).hasSize(3);
  }

  @Test
  void aGroupIsFoundedWithoutItsPreferredReplica() {
    cluster.start(second);
    cluster.start(third);

    world.runUntil(cluster::allAreLed, ofMillis(1_600));
  }

  @Test
  void aClosedConnectionElectsAtOnceWithNoSplitVote() {
    cluster.startAll().groups.forEach(cluster::converge);
    Term before = cluster.history(GROUP).latestTerm();

    cluster.kill(first);
    world.runUntil(cluster::allAreLed, ofMillis(100));

    assertThat(cluster.groups.stream().filter(group -> cluster.preferred(group).equals(first)))
        .allMatch(group -> cluster.history(group).latestTerm().value() == before.value() + 1);
  }

  @Test
  void theLongerLogGoesFirstWhateverItsRank() {
    cluster.startAll().transport.isolate(second);
    cluster.commit(GROUP, 3, 0);
    cluster.transport.heal();

    cluster.kill(first);

    world.runUntil(() -> third.leads(GROUP), ofMillis(100));
  }

  @Test
  void silenceElectsSoonAfterHalfASecond() {
    cluster.startAll();

    first.machine().cutPower();

    world.runUntil(cluster::allAreLed, ofMillis(700));
  }

  @Test
  void aLoneWrongSuspicionDeposesNobody() {
    cluster.startAll();

    for (int i = 0; i < 100; i++) {
      second.tell(raft -> raft.suspect(first.disk()));
      cluster.commit(GROUP, 1, 0);
      world.runFor(ofMillis(30));
    }

    assertThat(leaderships()).isEqualTo(cluster.groups.size());
  }

  @Test
  void aFollowerThatWakesBlamesNobody() {
    RaftCluster one = RaftCluster.of(1).startAll();
    RaftMachine follower = one.sites.get(1);
    follower.machine().pause();
    one.world.runFor(ofSeconds(8));

    one.transport.hold(parcel -> parcel.message() instanceof RaftRpc.RequestPreVote);
    follower.machine().resume();
    one.world.runFor(ofSeconds(2));

    assertThat(one.transport.takeHeld()).isEmpty();
  }

  @Test
  void aStallOfEveryBrokerChangesNoLeader() {
    cluster.startAll().sites.forEach(site -> site.machine().pause());
    world.runFor(ofSeconds(5));

    cluster.sites.forEach(site -> site.machine().resume());
    world.runFor(ofSeconds(2));

    assertThat(cluster.allAreLedByPreferred()).isTrue();
    assertThat(leaderships()).isEqualTo(cluster.groups.size());
  }

  @Test
  void aLeaderThatCanSendButNotHearIsReplaced() {
    cluster.startAll().transport.hold(parcel -> parcel.to().equals(first.disk()));

    world.runUntil(() -> cluster.allAreLedWithout(first), ofMillis(1_500));
  }

  @Test
  void aLeaderWhoseDiskIsStuckIsReplaced() {
    cluster.startAll();
    first.ledgers().stick();

    RecordingCallback<Integer> note = first.seat(GROUP).propose();
    world.runUntil(() -> second.leads(GROUP) || third.leads(GROUP), ofMillis(1_500));

    assertThat(note.failure().outcome()).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void slowDisksEverywhereStillElectAndKeepALeader() {
    cluster.startAll().sites.forEach(site -> site.ledgers().slowBy(ofMillis(700)));

    cluster.kill(first);
    cluster.commit(GROUP, 10, 0);

    assertThat(cluster.history(GROUP).leaders()).hasSize(2);
  }

  @Test
  void leadersReturnToThePreferredReplicaAndNoProposalIsLeftInDoubt() {
    cluster.startAll().kill(first);
    world.runUntil(cluster::allAreLed);
    ReplicaProbe standIn = cluster.leader(GROUP).orElseThrow().seat(GROUP);
    List<RecordingCallback<Integer>> notes = new ArrayList<>();

    cluster.start(first);
    for (int millis = 0; millis < 5_000 && !cluster.allAreLedByPreferred(); millis++) {
      notes.add(standIn.propose());
      world.runFor(ofMillis(1));
    }
    cluster.await(notes.getLast());

    assertThat(cluster.allAreLedByPreferred()).isTrue();
    assertThat(notes.subList(0, 2_500)).allMatch(RecordingCallback::isOk);
    assertThat(notes).allMatch(note -> note.isOk() || note.failure().isRefusal());
    assertThat(requireNonNull(notes.getLast().failure().redirect()).leader())
        .isEqualTo(first.disk());
  }

  @Test
  void proposalsThatWereHeldForAFailedHandoverGoAhead() {
    cluster.startAll().kill(first);
    cluster.commit(GROUP, 1, 0);
    cluster.transport.hold(
        parcel -> parcel.group().equals(GROUP) && parcel.message() instanceof RaftRpc.TimeoutNow);
    cluster.start(first);
    world.runUntil(() -> !cluster.transport.takeHeld().isEmpty());

    cluster.commit(GROUP, 1, 0);

    assertThat(cluster.history(GROUP).leaders()).hasSize(2);
  }

  private int leaderships() {
    return cluster.groups.stream().mapToInt(group -> cluster.history(group).leaders().size()).sum();
  }
}
