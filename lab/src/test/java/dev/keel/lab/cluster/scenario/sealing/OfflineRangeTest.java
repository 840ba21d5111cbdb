package dev.keel.lab.cluster.scenario.sealing;

import static dev.keel.lab.cluster.harness.SimCluster.valuesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Page;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.disks.Backup;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.OfflineRange;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.Revival;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of a range's three replicas are lost, while every Raft group keeps its majority. */
class OfflineRangeTest {
  private static final Duration A_WHILE = Duration.ofSeconds(3);
  private static final String GROUP = "billing";

  private final DoomedRange range = new DoomedRange(12, 3);
  private final SimCluster cluster = range.cluster;
  private final ClusterAdmin admin = cluster.admin();
  private final String topic = range.topic;
  private final Segment segment = range.segment;
  private final List<SimBroker> replicas = range.replicas;
  private final List<SimBroker> doomed = replicas.subList(0, 2);
  private final SimBroker survivor = replicas.getLast();
  private final String healthyKey =
      Stream.of("b", "c", "d", "e", "f", "g", "h")
          .filter(key -> !segment.keys().contains(KeyRange.hash(Bytes.utf8(key))))
          .findFirst()
          .orElseThrow();

  @Test
  void aTopicThatTheGroupNoLongerReadsDoesNotHoldItUp() {
    holdAPermitAndLeave();
    doomed.forEach(broker -> broker.machine().wipe());
    doomed.forEach(SimBroker::start);
    range.awaitOffline();
    cluster.createTopic("departures");
    cluster.publish("departures", "a1");

    assertThat(valuesOf(poll(join("departures")).records())).containsExactly("a1");
  }

  @Test
  void theOtherKeysAreDeliveredAndCommittedThroughNewGenerationsAndSegments() {
    holdAPermitAndLeave();
    lose(doomed);
    GroupConsumer member = join(topic);
    Producer producer = cluster.client().producer();
    var stuck = producer.send(topic, "a", "a1");

    for (String value : List.of("first", "second", "third")) {
      cluster.await(admin.split(topic, Bytes.utf8(healthyKey)));
      Duration sent = cluster.world().now();
      cluster.await(producer.send(topic, healthyKey, value));
      Delivery delivery = poll(member);
      assertThat(valuesOf(delivery.records())).containsExactly(value);
      assertThat(cluster.world().now().minus(sent)).isLessThan(A_WHILE);
      cluster.await(member.commit(delivery.cursor()));
    }
    assertThat(stuck).isNotDone();
  }

  @Test
  void itsBuddyIsNotHeldUpByAMergeThatHadBegun() {
    cluster.await(admin.alterTopic(topic, settings -> settings.withMinRanges(1)));
    doomed.forEach(broker -> broker.machine().kill());
    var unused = admin.merge(topic, Bytes.utf8("a"));
    range.awaitOffline();

    cluster.publish(topic, healthyKey);

    assertThat(cluster.describe(topic).ranges()).hasSize(2);
  }

  @Test
  void itsGroupAndTopicCanBeDescribedAndDeleted() {
    cluster.publish(topic, "a1", healthyKey);
    holdAPermitAndLeave();
    lose(doomed);

    Lag lag = cluster.await(admin.describeGroup(GROUP)).lag();
    assertThat(lag.records()).isEqualTo(2);
    assertThat(lag.estimated()).isTrue();
    cluster.await(admin.deleteGroup(GROUP));
    cluster.await(admin.deleteTopic(topic));

    assertThat(cluster.await(admin.listGroups())).isEmpty();
    assertThat(cluster.await(admin.listTopics())).doesNotContain(topic);
  }

  @Test
  void aReaderIsToldOfTheDeletionAndOfNoGap() {
    cluster.publish(topic, "a1");
    var reader = cluster.await(cluster.client().read(topic, Start.EARLIEST));
    assertThat(cluster.await(reader.poll(9, A_WHILE)).records()).hasSize(1);
    lose(doomed);
    var waiting = reader.poll(9, Duration.ofMinutes(1));

    cluster.await(admin.deleteTopic(topic));

    assertThat(cluster.awaitFailure(waiting).code()).isEqualTo(ErrorCode.NO_SUCH_TOPIC);
  }

  @Test
  void aRevivalIsRefusedUnlessAMajorityIsLost() {
    cluster.publish(topic, "a1");
    assertThat(cluster.awaitFailure(admin.reviveTopic(topic)).code()).isEqualTo(ErrorCode.CONFLICT);

    TopicDescription described = cluster.describe(topic);
    var claimed = new OfflineRange(segment.id(), segment.keys(), List.of());
    var request = new TopicRequest.Revive(described.name(), described.id(), List.of(claimed));
    assertThat(
            cluster
                .awaitFailure(new RawClient(cluster).send(cluster.leaderFor(topic), request))
                .code())
        .isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  @Reaches({Mark.SEAL_IS_RETRIED, Mark.SEAL_FILLS_A_SHORTER_COPY})
  void nothingIsGivenUpWithoutTheCommand() {
    publishWithoutTheSurvivor();
    lose(doomed);
    cluster.runFor(SimBroker.LOST_AFTER);

    doomed.getFirst().start();
    cluster.awaitStatus(status -> status.isServing() && !status.offlineTopics().contains(topic));
    // It has lost power, so only the other lost broker could show that it has lost nothing.
    cluster.runFor(A_WHILE);
    assertThat(cluster.describe(topic).ranges()).extracting(Segment::id).contains(segment.id());
    cluster.giveUp(doomed.getLast());
    cluster.publish(topic, "a4");

    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1", "a2", "a3", "a4");
  }

  @Test
  @Reaches(Mark.REVIVAL_ENDS_A_SEGMENT)
  void cursorsBeyondTheSurvivingCopySkipNoNewRecord() {
    publishWithoutTheSurvivor();
    Page before = cluster.read(topic, Start.EARLIEST);
    GroupConsumer member = join(topic);
    Delivery delivery = poll(member);
    assertThat(valuesOf(delivery.records())).containsExactly("a1", "a2", "a3");
    cluster.await(member.commit(delivery.cursor()));
    lose(doomed);

    Revival revival = cluster.await(admin.reviveTopic(topic));
    cluster.publish(topic, "a4");

    long lastKept = before.records().getFirst().timestampMillis();
    assertThat(revival.ranges()).containsExactly(new Revival.Kept(segment.keys(), 1, lastKept));
    assertThat(cluster.describe(topic).offline()).isEmpty();
    Reader saved = cluster.await(cluster.client().read(topic, Start.from(before.cursor())));
    assertThat(cluster.awaitFailure(saved.poll(10, A_WHILE)).code())
        .isEqualTo(ErrorCode.POSSIBLE_GAP);
    cluster.await(saved.skipExpired());
    assertThat(valuesOf(cluster.await(saved.poll(10, A_WHILE)).records())).containsExactly("a4");
    assertThat(cluster.awaitFailure(member.poll(10, A_WHILE)).code())
        .isEqualTo(ErrorCode.POSSIBLE_GAP);
    cluster.await(member.skipExpired());
    assertThat(valuesOf(poll(member).records())).containsExactly("a4");
    assertThat(cluster.await(admin.describeGroup(GROUP)).lag().records()).isEqualTo(1);
  }

  @Test
  void aGroupThatAPossibleGapHasStoppedLagsUntilItIsSkipped() {
    publishWithoutTheSurvivor();
    GroupConsumer member = join(topic);
    cluster.await(member.commit(poll(member).cursor()));
    lose(doomed);
    assertThat(cluster.await(admin.sizes().of(topic)).estimated()).isTrue();
    cluster.await(admin.reviveTopic(topic));
    assertThat(cluster.awaitFailure(member.poll(10, A_WHILE)).code())
        .isEqualTo(ErrorCode.POSSIBLE_GAP);

    assertThat(cluster.await(admin.describeGroup(GROUP)).lag())
        .isEqualTo(new Lag(1, 0, true, true, 0));

    cluster.await(admin.skipForGroup(GROUP));
    assertThat(cluster.await(admin.describeGroup(GROUP)).lag()).isEqualTo(Lag.NONE);
  }

  @Test
  @Reaches(Mark.REVIVAL_ENDS_A_SEGMENT)
  void aReaderIsToldWhereARevivalMayHaveGivenUpRecords() {
    publishWithoutTheSurvivor();
    lose(doomed);
    cluster.await(admin.reviveTopic(topic));
    cluster.publish(topic, "a4");

    Reader reader = cluster.await(cluster.client().read(topic, Start.EARLIEST));
    assertThat(valuesOf(cluster.await(reader.poll(10, A_WHILE)).records())).containsExactly("a1");
    assertThat(cluster.awaitFailure(reader.poll(10, A_WHILE)).code())
        .isEqualTo(ErrorCode.POSSIBLE_GAP);
    cluster.await(reader.skipExpired());
    assertThat(valuesOf(cluster.await(reader.poll(10, A_WHILE)).records())).containsExactly("a4");
  }

  @ParameterizedTest(name = "restarted: {0}")
  @ValueSource(booleans = {false, true})
  @Reaches(Mark.REVIVAL_ENDS_A_SEGMENT)
  void aWriterThatHasRunAllAlongShowsThatNothingIsMissing(boolean restarted) {
    cluster.publish(topic, "a1");
    Cursor cursor = cluster.read(topic, Start.EARLIEST).cursor();
    replicas.subList(1, 3).forEach(follower -> follower.machine().cutPower());
    var unused = new RawClient(cluster).produce(segment, 0, 1, "a2");
    cluster.runFor(Duration.ofMillis(100));
    if (restarted) {
      replicas.getFirst().restart();
    }
    range.awaitOffline();
    cluster.await(admin.reviveTopic(topic));
    cluster.publish(topic, "a3");

    Reader reader = cluster.await(cluster.client().read(topic, Start.from(cursor)));
    assertThat(valuesOf(cluster.await(reader.poll(1, A_WHILE)).records())).containsExactly("a2");
    var next = reader.poll(1, A_WHILE);
    cluster.runUntil(next::isDone);
    assertThat(next.isCompletedExceptionally()).as("told of a possible gap").isEqualTo(restarted);
  }

  /** The producer outlives the loss, and goes on in the revived range or in the other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Reaches(Mark.REVIVAL_ENDS_A_SEGMENT)
  void aNamedProducersLostRecordIsNotCalledADuplicate(boolean inRevivedRange) {
    ProducerOptions fromTheStart = ProducerOptions.DEFAULT.named("berth-7", 0);
    Producer producer = cluster.client().producer(fromTheStart);
    cluster.await(producer.send(topic, healthyKey, "first"));
    publishWithoutTheSurvivor();
    cluster.await(producer.send(topic, "a", "lost"));
    lose(doomed);
    cluster.await(admin.reviveTopic(topic));
    cluster.await(producer.send(topic, inRevivedRange ? "a" : healthyKey, "later"));
    producer.close();
    cluster.runFor(A_WHILE);

    var resent =
        cluster.client().producer(fromTheStart.named("berth-7", 1)).send(topic, "a", "lost");

    cluster.runUntil(resent::isDone);
    cluster.acceptPossibleGaps();
    assertThat(cluster.readValues(topic, Start.EARLIEST).contains("lost"))
        .as("whether it is stored, as against acknowledged")
        .isEqualTo(!resent.isCompletedExceptionally());
  }

  @Test
  @Reaches({Mark.REVIVAL_ENDS_A_SEGMENT, Mark.TAIL_IS_ORPHANED})
  void replicasThatReturnWithLongerCopiesChangeNothing() {
    publishWithoutTheSurvivor();
    lose(doomed);
    cluster.await(admin.reviveTopic(topic));
    cluster.publish(topic, "a4");

    doomed.forEach(SimBroker::start);
    cluster.awaitStatus(
        status -> status.view().map().lost().isEmpty() && status.underReplicated() == 0);

    cluster.acceptPossibleGaps();
    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1", "a4");
    for (SimBroker returned : doomed) {
      assertThat(cluster.await(new RawClient(cluster).read(returned, segment, 1)).next())
          .isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Reaches({Mark.REVIVAL_ENDS_A_SEGMENT, Mark.TAIL_IS_ORPHANED})
  void theirAcknowledgedRecordsAreKeptAsOrphanedTails(boolean revivedEmpty) {
    if (revivedEmpty) {
      cluster.readValues(topic, Start.EARLIEST);
      publishOnlyToTheDoomed();
    } else {
      publishWithoutTheSurvivor();
    }
    lose(doomed);
    cluster.await(admin.reviveTopic(topic));

    doomed.forEach(SimBroker::start);
    cluster.awaitStatus(
        status -> status.view().map().lost().isEmpty() && status.underReplicated() == 0);
    cluster.runFor(A_WHILE);

    List<OrphanedTail> tails = cluster.awaitStatus(ClusterStatus::isServing).orphanedTails();
    assertThat(tails).hasSize(2);
    for (OrphanedTail tail : tails) {
      assertThat(valuesOf(cluster.await(admin.readOrphans(tail, tail.from()))))
          .containsExactly("a2", "a3");
      cluster.await(admin.discardOrphans(tail));
    }
    assertThat(cluster.awaitStatus(ClusterStatus::isServing).orphanedTails()).isEmpty();
  }

  @Test
  @Reaches({Mark.REVIVAL_ENDS_A_SEGMENT, Mark.REVIVAL_HAS_NO_REPLICA_TO_FENCE})
  void withNoReplicaToFenceOnlyTheCommandEndsTheSegment() {
    cluster.publish(topic, "a1");
    doomed.forEach(broker -> broker.machine().cutPower());
    survivor.machine().pause();
    cluster.runFor(A_WHILE);
    doomed.forEach(broker -> cluster.await(admin.drains().remove(broker.toString())));
    doomed.forEach(broker -> broker.machine().wipe());
    doomed.forEach(SimBroker::start);
    range.awaitOffline();
    assertThat(cluster.describe(topic).offline().getFirst().survivors()).hasSize(1);

    assertThat(cluster.awaitFailure(admin.deleteTopic(topic)).isRefusal()).isFalse();
    cluster.runFor(SimBroker.LOST_AFTER);
    assertThat(cluster.awaitFailure(admin.deleteTopic(topic)).code()).isEqualTo(ErrorCode.CONFLICT);
    assertThat(cluster.await(admin.reviveTopic(topic)).ranges())
        .contains(new Revival.Kept(segment.keys(), 0, 0));
    cluster.publish(topic, "a2");
    cluster.acceptPossibleGaps();
    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a2");
  }

  @Test
  @Reaches(Mark.NEXT_LEADER_FINISHES_A_SEAL)
  void aDeletionThatHasGivenUpRecordsIsFinishedThoughItsCallerAndItsLeaderDie() {
    publishWithoutTheSurvivor();
    lose(doomed);
    var waiting = cluster.client().producer().send(topic, "a", "a4");
    cluster.runFor(A_WHILE);
    assertThat(waiting).isNotDone();
    SimBroker leader = cluster.leaderFor(topic);
    SimClient caller = cluster.newClient();
    // A new client may try a dead broker first, and would then not be heard in time.
    cluster.await(caller.keel().clusterAdmin().describeTopic(topic));

    var unused = caller.keel().clusterAdmin().deleteTopic(topic);
    cluster.runFor(Duration.ofMillis(30));
    caller.machine().kill();
    leader.restart();

    cluster.awaitAnswer(admin::listTopics, names -> !names.contains(topic));
  }

  @Test
  @Reaches(Mark.REVIVAL_ENDS_A_SEGMENT)
  void aCursorFromAfterARevivalSkipsNothingAfterARestore() {
    Backup backup = Backup.of(cluster);
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    DoomedRange.rollUntil(
        cluster, topic, each -> !twoReplicasThatSpareTheRaftGroups(each).isEmpty());
    cluster.publish(topic, "a1");
    TopicDescription described = cluster.describe(topic);
    lose(twoReplicasThatSpareTheRaftGroups(DoomedRange.segmentOfA(described)));
    cluster.await(admin.reviveTopic(topic));
    cluster.publish(topic, "a2");
    Start saved = Start.from(cluster.read(topic, Start.LATEST).cursor());

    cluster.runFor(Duration.ofMinutes(3));
    backup.restore();
    cluster.publish(topic, "a3");

    Backup.assertIsTakenBack(cluster, topic, saved);
  }

  private List<SimBroker> twoReplicasThatSpareTheRaftGroups(Segment of) {
    List<DiskId> three = of.placement().replicas();
    List<DiskId> two =
        three.reversed().stream()
            .map(spared -> three.stream().filter(disk -> !disk.equals(spared)).toList())
            .filter(
                pair ->
                    range.map.replicaSets().values().stream()
                        .allMatch(
                            set ->
                                2 * set.disks().stream().filter(pair::contains).count()
                                    < set.disks().size()))
            .findFirst()
            .orElse(List.of());
    return two.stream().map(cluster::withDisk).toList();
  }

  /** All three replicas have a1, and only the doomed have a2 and a3. */
  private void publishWithoutTheSurvivor() {
    cluster.publish(topic, "a1");
    publishOnlyToTheDoomed();
  }

  private void publishOnlyToTheDoomed() {
    cluster.runFor(Duration.ofMillis(100));
    cluster.world().partition(List.of(doomed.getFirst().machine()), List.of(survivor.machine()));
    cluster.publish(topic, "a2", "a3");
  }

  private void lose(List<SimBroker> brokers) {
    brokers.forEach(broker -> broker.machine().cutPower());
    range.awaitOffline();
    cluster.world().heal();
  }

  /** The group's next generation then has to revoke its permits in the topic. */
  private void holdAPermitAndLeave() {
    GroupConsumer member = join(topic);
    poll(member);
    cluster.await(member.leave());
  }

  private GroupConsumer join(String read) {
    return cluster.await(cluster.client().join(GROUP, List.of(read), Start.EARLIEST));
  }

  private Delivery poll(GroupConsumer member) {
    return cluster.await(member.poll(10, A_WHILE));
  }
}
