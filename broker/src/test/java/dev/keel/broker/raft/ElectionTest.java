package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.RaftRpc;
import dev.keel.simulator.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who leads, and how soon. Every duration here is simulated time. */
class ElectionTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = RaftCluster.of(12);
  private final World world = cluster.world;
  private final RaftMachine first = cluster.nodes.get(0);
  private final RaftMachine second = cluster.nodes.get(1);
  private final RaftMachine third = cluster.nodes.get(2);

  @Test
  void preferredReplicasWinAtInitializationThoughTheyStartApart() {
    for (RaftMachine node : cluster.nodes.reversed()) {
      world.runFor(ofMillis(300));
      cluster.start(node);
    }

    world.runUntil(cluster::allAreLedByPreferred, ofMillis(300));

    assertThat(leaderships()).isEqualTo(cluster.groups.size());
  }

  @Test
  void preferredReplicasWinAfterAPowerCutOfAll() {
    cluster.startAll().groups.forEach(group -> cluster.commit(group, 3, 0));
    cluster.groups.forEach(cluster::converge);
    cluster.nodes.forEach(node -> node.machine().cutPower());

    cluster.nodes.forEach(cluster::start);
    world.runUntil(cluster::allAreLedByPreferred, ofMillis(300));

    assertThat(first.replica(GROUP).stateMachine().ids()).hasSize(3);
  }

  @Test
  void aGroupIsInitializedWithoutItsPreferredReplica() {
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
  void missedHeartbeatsElectSoonAfterHalfASecond() {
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
    RaftMachine follower = one.nodes.get(1);
    follower.machine().pause();
    one.world.runFor(ofSeconds(8));

    one.transport.hold(packet -> packet.message() instanceof RaftRpc.RequestPreVote);
    follower.machine().resume();
    one.world.runFor(ofSeconds(2));

    assertThat(one.transport.takeHeld()).isEmpty();
  }

  @Test
  void aStallOfEveryBrokerChangesNoLeader() {
    cluster.startAll().nodes.forEach(node -> node.machine().pause());
    world.runFor(ofSeconds(5));

    cluster.nodes.forEach(node -> node.machine().resume());
    world.runFor(ofSeconds(2));

    assertThat(cluster.allAreLedByPreferred()).isTrue();
    assertThat(leaderships()).isEqualTo(cluster.groups.size());
  }

  @Test
  void aLeaderThatCanSendButNotHearIsReplaced() {
    cluster.startAll().transport.hold(packet -> packet.to().equals(first.disk()));

    world.runUntil(() -> cluster.allAreLedWithout(first), ofMillis(1_500));
  }

  @Test
  void aLeaderWhoseDiskIsStuckIsReplaced() {
    cluster.startAll();
    first.raftLogs().stick();

    RecordingCallback<Integer> command = first.replica(GROUP).propose();
    world.runUntil(() -> second.leads(GROUP) || third.leads(GROUP), ofMillis(1_500));

    assertThat(command.failure().outcome()).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void slowDisksEverywhereStillElectAndKeepALeader() {
    cluster.startAll().nodes.forEach(node -> node.raftLogs().slowBy(ofMillis(700)));

    cluster.kill(first);
    cluster.commit(GROUP, 10, 0);

    assertThat(cluster.history(GROUP).leaders()).hasSize(2);
  }

  @Test
  void leadersReturnToThePreferredReplicaAndNoProposalIsLeftInDoubt() {
    cluster.startAll().kill(first);
    world.runUntil(cluster::allAreLed);
    ReplicaProbe standIn = cluster.leader(GROUP).orElseThrow().replica(GROUP);
    List<RecordingCallback<Integer>> commands = new ArrayList<>();

    cluster.start(first);
    for (int millis = 0; millis < 5_000 && !cluster.allAreLedByPreferred(); millis++) {
      commands.add(standIn.propose());
      world.runFor(ofMillis(1));
    }
    cluster.await(commands.getLast());

    assertThat(cluster.allAreLedByPreferred()).isTrue();
    assertThat(commands.subList(0, 2_500)).allMatch(RecordingCallback::isOk);
    assertThat(commands).allMatch(command -> command.isOk() || command.failure().isRefusal());
    assertThat(requireNonNull(commands.getLast().failure().redirect()).leader())
        .isEqualTo(first.disk());
  }

  @Test
  void proposalsThatWereHeldForAFailedTransferGoAhead() {
    cluster.startAll().kill(first);
    cluster.commit(GROUP, 1, 0);
    cluster.transport.hold(
        packet -> packet.group().equals(GROUP) && packet.message() instanceof RaftRpc.TimeoutNow);
    cluster.start(first);
    world.runUntil(() -> !cluster.transport.takeHeld().isEmpty());

    cluster.commit(GROUP, 1, 0);

    assertThat(cluster.history(GROUP).leaders()).hasSize(2);
  }

  private int leaderships() {
    return cluster.groups.stream().mapToInt(group -> cluster.history(group).leaders().size()).sum();
  }

  @Test
  void replicasOfASplitsChildThatMissedItsSeedElectNobody() {
    RaftCluster children = RaftCluster.of(1);
    children.replicaSets.replaceAll((id, replicaSet) -> ReplicaSet.ofChild(replicaSet.disks()));

    children.nodes.forEach(children::start);
    children.world.runFor(ofSeconds(10));

    assertThat(children.allAreLed()).isFalse();
  }
}
