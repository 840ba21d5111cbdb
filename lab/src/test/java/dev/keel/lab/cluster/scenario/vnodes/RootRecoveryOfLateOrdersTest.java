package dev.keel.lab.cluster.scenario.vnodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.AccessTokenAdmin;
import dev.keel.client.internal.admin.VnodeRecoveries;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.simulation.faults.VnodeSplitStep;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftRpc;
import dev.keel.simulator.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The root is lost just after it has ordered something that few have heard of. */
class RootRecoveryOfLateOrdersTest {
  private final LostRoot story = new LostRoot(2);
  private final SimCluster cluster = story.cluster;
  private final SimBroker vnodeLeader = story.vnodeReplicas.getFirst();
  private final SimBroker lastReplica = story.vnodeReplicas.getLast();
  private final List<String> topics = IntStream.range(0, 8).mapToObj(i -> "topic-" + i).toList();

  @Test
  void aRegistrationThatTheSurvivingReplicasLackIsKept() {
    List<SimBroker> stale = story.rootReplicas.subList(3, 5);
    stale.forEach(broker -> broker.machine().cutPower());
    SimBroker newcomer = cluster.addBroker();
    cluster.runFor(ofSeconds(3));
    story.lose();
    stale.forEach(SimBroker::start);

    story.recover();

    assertThat(story.map().brokerNamed(newcomer.id())).isPresent();
    story.awaitHealth();
  }

  @Test
  void aMoveThatIsOnlyInRaftLogsIsFinished() {
    topics.forEach(cluster::createTopic);
    story.keepMapsAmongTheDoomed();
    var unused = cluster.admin().drains().drain(lastReplica.toString());
    story.awaitArrival((sent, frame) -> appends(frame, RaftEntryPayload.MembershipChange.class));
    story.lose();
    assertThat(story.map()).isEqualTo(story.before);

    story.recover();
    reviveWhatIsOffline();

    assertThat(story.awaitHealth().ring().vnodes().getFirst().replicaSet().epoch()).isPositive();
    cluster.withDisk(story.map().ring().vnodes().getFirst().replicas().getFirst()).machine().kill();
    assertThat(cluster.await(cluster.admin().listTopics())).hasSameElementsAs(topics);
    assertThat(story.stopped()).isEmpty();
  }

  @Test
  void aSplitThatIsOnlyInTheLogOfAVnodeWithoutAMajorityIsFinished() {
    loseWithTwoReplicasOfTheVnodeOnceItsSplitReaches(lastReplica);

    story.recover();
    story.doomed.forEach(SimBroker::start);

    assertThat(story.awaitHealth().ring().vnodes()).hasSize(2);
    topics.forEach(cluster::describe);
    assertThat(story.stopped()).isEmpty();
  }

  @Test
  void thatVnodeAndItsChildCanBeRecoveredNext() {
    loseWithTwoReplicasOfTheVnodeOnceItsSplitReaches(lastReplica);
    story.recover();

    recoverVnodeAndExpectEveryRecord();

    assertThat(story.map().ring().vnodes()).hasSize(2);
  }

  /** One has the split in its map, and the other only in its log. */
  @Test
  void brokersThatReturnWithASplitThatNobodyElseKnewStop() {
    lastReplica.machine().pause();
    cluster.isolate(lastReplica);
    cluster.runFor(ofSeconds(3));
    lastReplica.machine().kill();
    loseWithTwoReplicasOfTheVnodeOnceItsSplitReaches(story.vnodeReplicas.get(1));
    cluster.world().heal();
    lastReplica.start();
    story.recover();

    for (SimBroker broker : story.doomed.reversed()) {
      broker.start();
      cluster.runFor(ofSeconds(5));
    }

    assertThat(story.stopped()).hasSameElementsAs(story.vnodeReplicas.subList(0, 2));
    assertThat(vnodeLeader.whyStopped().orElseThrow()).contains("recovered without this broker");
    assertThat(story.map().ring().vnodes()).hasSize(1);
    recoverVnodeAndExpectEveryRecord();
  }

  @Test
  void aClientThatOutlivesEveryReplicaOfTheRootFindsTheNewOnes() {
    SimClient old = cluster.newClient();
    AccessTokenAdmin tokens = old.keel().accessTokens(cluster.world().random());
    cluster.await(tokens.list());
    story.doomed.addAll(story.rootReplicas.subList(3, 5));
    story.lose();
    story.recover();

    assertThat(cluster.await(tokens.list())).isEmpty();
  }

  @Test
  void aLaterSplitUsesNoIdThatTheOldRootMayHave() {
    story.lose();
    story.recover();

    cluster.await(cluster.admin().splitAllVnodes());

    assertThat(story.map().ring().vnodes().getLast().id().value()).isGreaterThan(Ring.MAX_VNODES);
  }

  @Test
  void aRevocationThatIsOnlyInASurvivorsLogHolds() {
    String token = story.createToken("billing");
    cluster.runFor(ofSeconds(2));
    SimClient operator = cluster.newClient();
    var unused = operator.keel().accessTokens(cluster.world().random()).revoke("billing");
    story.awaitArrival(
        (sent, frame) ->
            LostRoot.isTo(story.rootReplicas.getLast(), sent)
                && appends(frame, RaftEntryPayload.Commands.class));
    operator.machine().kill();
    story.lose();
    assertThat(story.accepting(token)).isNotEmpty();

    story.recover();
    cluster.runFor(ofSeconds(3));

    assertThat(story.accepting(token)).isEmpty();
    assertThat(cluster.await(story.tokens().list())).isEmpty();
  }

  @Test
  void tokensThatOnlyTheLostKnewGiveNoAccessAndHideNoRevocation() {
    String revokedUnseen = story.createToken("billing");
    cluster.runFor(ofSeconds(2));
    cluster.world().partition(machinesOf(story.doomed), machinesOf(story.survivors()));
    cluster.runFor(ofSeconds(1));
    SimClient operator = cluster.newClient(List.of(story.doomed.getFirst().address()));
    AccessTokenAdmin cutOff = operator.keel().accessTokens(cluster.world().random());
    var unusedAndNeverConfirmed = cutOff.revoke("billing");
    cluster.runFor(Duration.ofMillis(200));
    assertThat(cluster.await(cutOff.list())).isEmpty();
    String createdUnseen =
        cluster.await(
            cutOff.create(
                "unseen", List.of(AccessRule.cluster(Right.DESCRIBE)), AccessPolicy.NO_QUOTA));
    operator.machine().kill();
    story.lose();
    cluster.world().heal();
    story.recover();
    String later = story.createToken("later");

    story.doomed.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(10));

    assertThat(story.accepting(later)).hasSize(12);
    assertThat(story.accepting(createdUnseen)).isEmpty();
    assertThat(story.accepting(revokedUnseen)).isEmpty();
    assertThat(cluster.await(story.tokens().list()))
        .extracting(token -> token.policy().name())
        .containsExactly("later");
  }

  @Test
  void aBrokerThatWasRemovedWhileFrozenStaysOutUntilItIsStartedAgain() {
    SimBroker removed =
        story.survivors().stream()
            .filter(
                broker ->
                    !story.rootReplicas.contains(broker) && !story.vnodeReplicas.contains(broker))
            .findFirst()
            .orElseThrow();
    removed.machine().pause();
    cluster.await(cluster.admin().drains().remove(removed.toString()));
    cluster.awaitStatus(status -> status.view().map().brokerNamed(removed.id()).isEmpty());
    story.lose();
    story.recover();

    removed.machine().resume();
    cluster.runFor(ofSeconds(20));

    assertThat(story.map().brokerNamed(removed.id())).isEmpty();
    removed.restart();
    cluster.awaitStatus(status -> status.view().map().brokerNamed(removed.id()).isPresent());
  }

  private void loseWithTwoReplicasOfTheVnodeOnceItsSplitReaches(SimBroker follower) {
    topics.forEach(this::createWithARecordThatOutlivesTheLoss);
    story.doomed.add(vnodeLeader);
    story.keepMapsAmongTheDoomed();
    SimClient operator = cluster.newClient();
    var unused = operator.keel().clusterAdmin().splitAllVnodes();
    var steps = new VnodeSplitStep.Detector();
    story.awaitArrival(
        (sent, frame) ->
            LostRoot.isTo(follower, sent)
                && steps.stepOf(frame).equals(Optional.of(VnodeSplitStep.PROPOSED)));
    operator.machine().kill();
    story.doomed.forEach(broker -> broker.machine().cutPower());
    cluster.runFor(ofMillis(50));
    story.doomed.add(story.vnodeReplicas.get(1));
    story.lose();
    assertThat(story.map().ring().vnodes()).hasSize(1);
  }

  private void createWithARecordThatOutlivesTheLoss(String topic) {
    List<SimBroker> lost = new ArrayList<>(story.doomed);
    lost.addAll(story.vnodeReplicas);
    while (cluster.createTopic(topic).ranges().getFirst().placement().replicas().stream()
        .map(cluster::withDisk)
        .allMatch(lost::contains)) {
      cluster.await(cluster.admin().deleteTopic(topic));
    }
    cluster.publish(topic, "a1");
    cluster.runFor(ofSeconds(1));
  }

  private void recoverVnodeAndExpectEveryRecord() {
    cluster.runFor(SimBroker.LOST_AFTER.multipliedBy(2));
    VnodeRecoveries recoveries = cluster.admin().vnodeRecoveries();
    cluster.await(
        recoveries.carryOut(
            cluster.await(recoveries.plan(story.before.ring().vnodes().getFirst().id()))));
    reviveWhatIsOffline();
    cluster.acceptPossibleGaps();
    for (String topic : topics) {
      cluster.publish(topic, "a2");
      assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1", "a2");
    }
  }

  private void reviveWhatIsOffline() {
    cluster.runFor(SimBroker.LOST_AFTER.multipliedBy(2));
    cluster
        .await(cluster.admin().clusterStatus())
        .offlineTopics()
        .forEach(topic -> cluster.await(cluster.admin().reviveTopic(topic)));
  }

  private static boolean appends(Frame frame, Class<? extends RaftEntryPayload> kind) {
    return frame instanceof Notice.Raft raft
        && RaftEnvelope.CODEC.decode(raft.message()).message()
            instanceof RaftRpc.AppendEntries append
        && append.entries().stream().anyMatch(entry -> kind.isInstance(entry.payload()));
  }

  private static List<Machine> machinesOf(List<SimBroker> brokers) {
    return brokers.stream().map(SimBroker::machine).toList();
  }
}
