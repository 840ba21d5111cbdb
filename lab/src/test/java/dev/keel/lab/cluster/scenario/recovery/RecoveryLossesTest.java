package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeRecoveryPlan;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftRpc;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a vnode's recovery refuses, and what it does about what is gone or comes back. */
class RecoveryLossesTest {
  private static final Duration WAIT = Duration.ofSeconds(10);

  private final DoomedVnode vnode = new DoomedVnode(2);
  private final SimCluster cluster = vnode.cluster;

  @BeforeEach
  void publishOne() {
    cluster.createTopic(TOPIC);
    vnode.publish(TOPIC, "a1");
  }

  @Test
  void itIsRefusedUntilTwoReplicasAreLost() {
    vnode.doomed.forEach(broker -> broker.machine().cutPower());
    assertThat(cluster.awaitFailure(vnode.recoveries().plan(vnode.id)).message())
        .contains("not just down");

    vnode.awaitLost(vnode.doomed);
    VnodeRecoveryPlan plan = cluster.await(vnode.recoveries().plan(vnode.id));
    assertThat(plan.survivor()).isEqualTo(vnode.survivor.id());

    vnode.doomed.getFirst().start();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.awaitFailure(vnode.recoveries().carryOut(plan)).message())
        .contains("nothing to recover");
  }

  /** Two of the three replicas in the map are left, but a quorum needs two of the new three too. */
  @Test
  void aVnodeThatLosesItsNewcomerAndOneMoreInAJointConfigurationIsRecovered() {
    var joint = new CompletableFuture<RaftConfiguration>();
    cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame()) instanceof Notice.Raft raft
                  && raft.group().equals(vnode.id)
                  && RaftEnvelope.CODEC.decode(raft.message()).message()
                      instanceof RaftRpc.AppendEntries append) {
                for (LogEntry entry : append.entries()) {
                  if (entry.payload() instanceof RaftEntryPayload.MembershipChange change
                      && change.after().isJoint()) {
                    joint.complete(change.after());
                  }
                }
              }
            });
    var unused = cluster.admin().drains().drain(vnode.survivor.id().toString());
    DiskId newcomer = cluster.await(joint).joining().getFirst().disk();
    vnode.lose(List.of(cluster.withDisk(newcomer), vnode.doomed.getLast()));
    assertThat(cluster.await(cluster.admin().clusterStatus()).isServing()).isFalse();

    cluster.await(vnode.beginRecovery());

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void aRepeatedOrderRecoversNothingAgain() {
    vnode.loseMajority();
    VnodeRecoveryPlan plan = cluster.await(vnode.recoveries().plan(vnode.id));
    cluster.await(vnode.recoveries().carryOut(plan));
    SegmentId active = cluster.describe(TOPIC).ranges().getFirst().id();

    cluster.await(vnode.recoveries().carryOut(plan));

    assertThat(cluster.describe(TOPIC).ranges().getFirst().id()).isEqualTo(active);
  }

  @Test
  void withAllThreeLostTheTopicsAreRebuiltAndTheGroupsBeginAgain() {
    String topic = topicApartFromItsVnode();
    String group = vnode.inside("billing");
    vnode.publish(topic, "a1");
    GroupConsumer old = join(group, topic);
    cluster.await(old.commit(cluster.await(old.poll(1, WAIT)).cursor()));
    cluster.await(old.leave());
    FencingToken before = tokenOf(group);

    vnode.loseAll();
    assertThat(cluster.await(vnode.recoveries().plan(vnode.id)).survivor()).isNull();
    vnode.recover();

    assertThat(SimCluster.valuesOf(cluster.await(join(group, topic).poll(9, WAIT)).records()))
        .containsExactly("a1");
    assertThat(tokenOf(group).term().value()).isGreaterThan(before.term().value());
    assertThat(tokenOf(group).generation().value()).isGreaterThan(before.generation().value());
  }

  @Test
  void aMemberThatBeganAtLatestDoesNotMakeItsLostGroupAgainThere() {
    String group = vnode.inside("billing");
    String topic = vnode.outside("berths");
    cluster.createTopic(topic);
    vnode.rollUntil(topic, on -> on.stream().filter(vnode.replicas()::contains).count() < 2);
    var member = cluster.await(cluster.client().join(group, List.of(topic), Start.LATEST));
    vnode.loseAll();
    vnode.publish(topic, "a1");
    vnode.recover();
    cluster.runFor(WAIT);

    assertThat(cluster.awaitFailure(member.poll(9, WAIT)).message()).contains("would skip");
    assertThat(SimCluster.valuesOf(cluster.await(join(group, topic).poll(9, WAIT)).records()))
        .containsExactly("a1");
  }

  @Test
  @Reaches({
    Mark.RECOVERY_FINDS_RECORDS_MISSING,
    Mark.READER_MEETS_LOST_RECORDS,
    Mark.TAIL_IS_ORPHANED
  })
  void aReaderIsToldOfASegmentWithNoCopyLeftWhichReturnsAsOrphanedRecords() {
    vnode.leaveSurvivorBehind();
    List<SimBroker> holders =
        vnode.rollUntil(
            TOPIC,
            replicas -> replicas.containsAll(vnode.doomed) && !replicas.contains(vnode.survivor));
    vnode.publish(TOPIC, "a2");
    vnode.rollUntil(TOPIC, replicas -> !holders.containsAll(replicas));
    vnode.publish(TOPIC, "a3");

    vnode.lose(holders);
    vnode.recover();

    Reader reader = cluster.await(cluster.client().read(TOPIC, Start.EARLIEST));
    assertThat(SimCluster.valuesOf(cluster.await(reader.poll(9, WAIT)).records()))
        .containsExactly("a1");
    assertThat(cluster.awaitFailure(reader.poll(9, WAIT)).code())
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    cluster.await(reader.skipExpired());
    assertThat(SimCluster.valuesOf(cluster.await(reader.poll(9, WAIT)).records()))
        .containsExactly("a3");

    holders.forEach(SimBroker::start);
    cluster.runFor(Duration.ofMinutes(1));
    OrphanedTail tail = vnode.awaitRepair().orphanedTails().getFirst();
    assertThat(SimCluster.valuesOf(cluster.await(cluster.admin().readOrphans(tail, tail.from()))))
        .containsExactly("a2");
  }

  @ParameterizedTest(name = "after a failover: {0}")
  @ValueSource(booleans = {false, true})
  @Reaches({
    Mark.RECOVERY_FINDS_RECORDS_MISSING,
    Mark.READER_MEETS_LOST_RECORDS,
    Mark.READER_MEETS_A_POSSIBLE_GAP
  })
  void aLoneCopyWhoseSuccessorHasNoneIsRead(boolean failover) {
    List<SimBroker> lost = vnode.replicas();
    SimBroker holder =
        vnode
            .rollUntil(TOPIC, on -> !lost.containsAll(on) && lost.containsAll(on.subList(1, 3)))
            .getFirst();
    vnode.publish(TOPIC, "a2");
    if (failover) {
      holder.restart();
      cluster.runFor(Duration.ofSeconds(2));
    }
    vnode.rollUntil(TOPIC, lost::containsAll);
    vnode.publish(TOPIC, "a3");
    vnode.rollUntil(TOPIC, on -> lost.contains(on.getFirst()) && !lost.containsAll(on));
    vnode.publish(TOPIC, "a4");
    cluster.runFor(Duration.ofSeconds(15));

    vnode.loseAll();
    vnode.recover();

    assertThat(new SkippingReader(cluster, TOPIC, Start.EARLIEST).eventsUpTo("a4"))
        .containsSubsequence("a2", "CURSOR_EXPIRED", "a4");
  }

  /**
   * Its holder is down from before the seal until the vnode is lost, so it never learns the end.
   */
  @Test
  @Reaches({Mark.RECOVERY_FINDS_RECORDS_MISSING, Mark.READER_MEETS_LOST_RECORDS})
  void aLoneCopyThatWasNeverCompletedIsReadUpToItsSeal() {
    List<SimBroker> lost = vnode.replicas();
    SimBroker holder =
        vnode
            .rollUntil(TOPIC, on -> !lost.containsAll(on) && lost.containsAll(on.subList(1, 3)))
            .getFirst();
    vnode.publish(TOPIC, "a2");
    holder.machine().kill();
    vnode.rollUntil(TOPIC, lost::containsAll);
    vnode.publish(TOPIC, "a3");
    vnode.rollUntil(TOPIC, on -> !lost.containsAll(on));
    vnode.publish(TOPIC, "a4");

    lost.forEach(broker -> broker.machine().cutPower());
    holder.start();
    vnode.awaitLost(lost);
    vnode.recover();

    assertThat(eventsFrom(Instant.EPOCH)).containsSubsequence("a2", "CURSOR_EXPIRED", "a4");
  }

  @Test
  @Reaches({Mark.RECOVERY_FINDS_RECORDS_MISSING, Mark.READER_MEETS_LOST_RECORDS})
  void aStartFromATimeIsToldOfALostSegmentOnlyIfThatReachedTheTime() {
    List<SimBroker> lost = vnode.replicas();
    vnode.rollUntil(TOPIC, lost::containsAll);
    Instant beforeTheLost = afterASecond();
    vnode.publish(TOPIC, "a2");
    vnode.rollUntil(TOPIC, on -> !lost.containsAll(on));
    Instant afterTheLost = afterASecond();
    vnode.publish(TOPIC, "a3");
    Instant later = afterASecond();
    vnode.publish(TOPIC, "a4");

    vnode.loseAll();
    vnode.recover();

    assertThat(eventsFrom(later)).startsWith("a4");
    assertThat(eventsFrom(afterTheLost)).startsWith("a3", "a4");
    assertThat(eventsFrom(beforeTheLost)).startsWith("CURSOR_EXPIRED", "a3", "a4");
  }

  private Instant afterASecond() {
    cluster.runFor(Duration.ofSeconds(1));
    Instant now = Instant.ofEpochMilli(cluster.world().wallMillis());
    cluster.runFor(Duration.ofSeconds(1));
    return now;
  }

  private List<String> eventsFrom(Instant time) {
    return new SkippingReader(cluster, TOPIC, Start.at(time)).eventsUpTo("a4");
  }

  /** The disks that are left are the same in both cases. */
  @ParameterizedTest(name = "lost: {0}")
  @ValueSource(booleans = {false, true})
  @Reaches(Mark.READER_MEETS_A_POSSIBLE_GAP)
  void aReaderIsToldThatTheLastRecordsMayBeLost(boolean lost) {
    vnode.leaveSurvivorBehind();
    List<SimBroker> holders =
        vnode.rollUntil(
            TOPIC,
            replicas -> replicas.containsAll(vnode.doomed) && !replicas.contains(vnode.survivor));
    if (lost) {
      vnode.publish(TOPIC, "a2");
    }
    vnode.lose(holders);
    vnode.recover();
    cluster.publish(TOPIC, "a3");

    assertThat(new SkippingReader(cluster, TOPIC, Start.EARLIEST).eventsUpTo("a3"))
        .containsExactly("a1", "POSSIBLE_GAP", "a3");
  }

  @Test
  void aReaderIsNotToldIfTheWriterAndAFollowerShowThatNothingFollowed() {
    vnode.rollUntil(
        TOPIC,
        replicas ->
            !vnode.doomed.contains(replicas.getFirst())
                && replicas.stream().filter(vnode.doomed::contains).count() == 1);
    vnode.publish(TOPIC, "a2");
    vnode.loseMajority();
    vnode.recover();
    cluster.publish(TOPIC, "a3");

    assertThat(new SkippingReader(cluster, TOPIC, Start.EARLIEST).eventsUpTo("a3"))
        .containsExactly("a1", "a2", "a3");
  }

  @ParameterizedTest(name = "of a known topic: {0}")
  @ValueSource(booleans = {true, false})
  @Reaches(inSomeCase = Mark.TAIL_IS_ORPHANED)
  void aCopyThatTheRecoveryNeverHeardOfIsKept(boolean known) {
    vnode.leaveSurvivorBehind();
    String topic = known ? TOPIC : cluster.createTopic(vnode.inside("new")).name().value();
    List<SimBroker> holders =
        vnode.rollUntil(
            topic,
            replicas -> replicas.containsAll(vnode.doomed) && !replicas.contains(vnode.survivor));
    vnode.publish(topic, "a2");
    Segment unheard = cluster.describe(topic).ranges().getFirst();
    RawClient raw = RawClient.posingAsBroker(cluster);
    vnode.lose(holders);
    vnode.recover();

    holders.forEach(SimBroker::start);
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(holders)
        .allSatisfy(
            holder ->
                assertThat(
                        cluster
                            .await(raw.send(holder, new DataRequest.GetCopyEnd(unheard.id())))
                            .position())
                    .isEqualTo(unheard.start() + 1));
    if (known) {
      OrphanedTail tail = vnode.awaitRepair().orphanedTails().getFirst();
      assertThat(SimCluster.valuesOf(cluster.await(cluster.admin().readOrphans(tail, tail.from()))))
          .containsExactly("a2");
    }
  }

  /** The two keep running, with a leader between them, and never get the new map. */
  @Test
  void oldReplicasThatReturnServeNobodyAndChangeNothing() {
    String group = vnode.inside("billing");
    RawClient raw = new RawClient(cluster);
    GroupDescription old = describeOnceJoined(group);
    vnode.cutOff(vnode.doomed);
    vnode.recover();
    cluster.publish(TOPIC, "a2");

    boolean[] withheld = {true};
    cluster
        .world()
        .tap(
            sent -> {
              if (withheld[0]
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof ClusterRequest.PullMap) {
                sent.hold(Duration.ofSeconds(10));
              }
            });
    cluster.world().heal();
    for (int i = 0; i < 80; i++) {
      for (SimBroker broker : vnode.doomed) {
        cluster.awaitFailure(raw.send(broker, new GroupRequest.GetGeneration(old.name())));
      }
      cluster.runFor(Duration.ofMillis(100));
    }
    withheld[0] = false;

    cluster.awaitAnswer(
        cluster.admin()::freshView,
        view -> view.map().serving().size() == cluster.brokers().size());
    cluster.publish(TOPIC, "a3");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3");
    assertThat(vnode.awaitRepair().orphanedTails()).isEmpty();
  }

  @Test
  void aBrokerDeletesNothingOnTheWordOfALostReplica() {
    SegmentId segment = cluster.describe(TOPIC).ranges().getFirst().id();
    RawClient oldLeader =
        RawClient.posingAs(
            cluster, cluster.await(cluster.admin().view()).map().replicasOf(vnode.id).getFirst());
    vnode.loseMajority();
    vnode.recover();

    assertThat(
            cluster.awaitFailure(
                oldLeader.send(vnode.survivor, new DataRequest.DeleteCopy(segment, 0))))
        .isEqualTo(Failure.FENCED);
  }

  @Test
  @Reaches(Mark.FENCED_FOLLOWER_REFUSES_AN_APPEND)
  void aReplicaThatHadNoCopyToFenceRefusesAnOldSegment() {
    Segment old = cluster.describe(TOPIC).ranges().getFirst();
    RawClient raw = RawClient.posingAsBroker(cluster);
    vnode.loseMajority();
    vnode.recover();

    var unheard = new Segment(new SegmentId(old.id().topic(), 99), old.keys(), 1, old.placement());
    var descriptor =
        new SegmentDescriptor(
            new TopicName(TOPIC), TopicSettings.DEFAULT, 0, 1, unheard, List.of(), false);
    var batch = new Batch(1, 1, 0, new ProducerId(1), 1, Bytes.utf8("late"));
    var late =
        new DataRequest.Replicate(
            List.of(
                new DataRequest.Replicate.Append(
                    unheard.id(), 1, List.of(batch), descriptor.encode())));

    assertThat(cluster.await(raw.send(vnode.survivor, late)).byIndex().values())
        .singleElement()
        .matches(DataRequest.Replicate.Rejection::fenced);
  }

  private GroupDescription describeOnceJoined(String group) {
    cluster.await(join(group, TOPIC).leave());
    return cluster.await(cluster.admin().describeGroup(group)).description();
  }

  private String topicApartFromItsVnode() {
    String topic = cluster.createTopic(vnode.inside("apart")).name().value();
    vnode.rollUntil(topic, replicas -> Collections.disjoint(replicas, vnode.doomed));
    return topic;
  }

  private GroupConsumer join(String group, String topic) {
    return cluster.await(cluster.client().join(group, List.of(topic), Start.EARLIEST));
  }

  private FencingToken tokenOf(String group) {
    return cluster.await(cluster.admin().describeGroup(group)).description().token();
  }
}
