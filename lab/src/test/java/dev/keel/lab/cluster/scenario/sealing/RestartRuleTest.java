package dev.keel.lab.cluster.scenario.sealing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.FollowerTenure;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.DataRequest.GetCopyEnd;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.DataRequest.Replicate;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.TopicRequest.Roll;
import dev.keel.protocol.wire.VnodeRequest.AdmitFollowers;
import dev.keel.simulator.Drive;
import dev.keel.simulator.ReachedMarks;
import dev.keel.simulator.World;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * One story for each clause of the restart rule for segments. The segment's replicas host no Raft
 * group, so whatever waits here waits for the segment's own quorum.
 */
class RestartRuleTest {
  private static final Duration WHILE = Duration.ofSeconds(6);

  private static final Duration A_SORT = Duration.ofSeconds(15);

  private final SimCluster cluster = new SimCluster(new World(1), 12, 1, StorageSettings.DEFAULT);
  private final List<DiskId> raftHosts =
      cluster
          .awaitStatus(status -> status.underReplicated() == 0)
          .view()
          .map()
          .replicaSets()
          .values()
          .stream()
          .flatMap(set -> set.disks().stream())
          .distinct()
          .toList();
  private final String topic =
      IntStream.range(0, 200)
          .mapToObj(i -> "t" + i)
          .filter(this::createsItApartFromRaft)
          .findFirst()
          .orElseThrow();
  private final Segment segment = active();
  private final DiskId followerDisk = segment.placement().followers().getFirst();
  private final SimBroker writer = cluster.writerOf(topic);
  private final SimBroker follower = cluster.withDisk(followerDisk);
  private final SimBroker bystander = cluster.withDisk(segment.placement().followers().getLast());
  private final SimBroker leader = cluster.leaderFor(topic);
  private final RawClient peer = RawClient.posingAsBroker(cluster);

  @Test
  void aFollowerIsAdmittedInPlaceAfterAPowerCutAndThenCountsInASeal() {
    cluster.publish(topic, "a1");

    powerCycle(follower);
    awaitFullReplication();
    assertThat(active().id()).isEqualTo(segment.id());
    assertThat(admittedTenure()).isNotEqualTo(Tenure.FIRST);
    writer.machine().kill();

    cluster.publish(topic, "a2");
    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1", "a2");
  }

  @Test
  void theFollowerOfASegmentThatWasNeverOpenedIsAdmittedInPlace() {
    powerCycle(follower);

    awaitFullReplication();

    assertThat(active().id()).isEqualTo(segment.id());
    assertThat(admittedTenure()).isNotEqualTo(Tenure.FIRST);
  }

  /** Gossip has a broker's new boot before its new tenure. */
  @Test
  void anIdleSegmentThatNamesItsWritersOldTenureIsRolled() {
    follower.machine().cutPower();
    follower.machine().drive().slowFlushesBy(Duration.ofMillis(200));
    follower.start();
    List<CompletableFuture<TopicDescription>> created = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      created.add(
          cluster.admin().createTopic("wide-" + i, TopicSettings.DEFAULT.withMinRanges(16)));
      cluster.runFor(Duration.ofMillis(50));
    }
    follower.machine().drive().slowFlushesBy(Duration.ZERO);
    awaitNewTenureOf(follower);
    Boot boot =
        requireNonNull(
                cluster
                    .await(peer.send(leader, new ClusterRequest.View()))
                    .liveness()
                    .get(followerDisk))
            .boot();
    assertThat(
            created.stream()
                .flatMap(each -> cluster.await(each).ranges().stream())
                .map(Segment::placement))
        .anyMatch(
            placed ->
                placed.boot().equals(boot) && placed.tenureOf(followerDisk).equals(Tenure.FIRST));

    awaitFullReplication();
  }

  @Test
  void aFollowerThatWasOnlyKilledCountsInASealAtOnce() {
    cluster.publish(topic, "a1");

    writer.machine().kill();
    follower.machine().kill();
    follower.start();

    cluster.publish(topic, "a2");
    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1", "a2");
  }

  @Test
  @Reaches(Mark.SEAL_WAITS_FOR_A_SILENT_REPLICA)
  void aSealDoesNotCountARestoredFollowerAndWaitsForTheWritersDisk() {
    restoreFollowerWhileTheWriterIsDown();

    cluster.runFor(WHILE);

    assertThatTheSealWaitsAndThenKeepsAll();
  }

  @Test
  void noTenureIsAdmittedOnceASealHasBegun() {
    var marks = new ReachedMarks();
    restoreFollowerWhileTheWriterIsDown();
    cluster.runUntil(() -> marks.contains(Mark.SEAL_WAITS_FOR_A_SILENT_REPLICA));
    awaitNewTenureOf(follower);
    ClusterView view = cluster.await(peer.send(leader, new ClusterRequest.View()));
    var late =
        new AdmitFollowers(
            view.map().ring().ownerOf(topic),
            Ring.hashOf(topic),
            List.of(new FollowerTenure(segment.id(), followerDisk, view.tenureOf(followerDisk))));

    assertThat(cluster.await(peer.send(leader, late)).indexes()).containsExactly(0);

    cluster.runFor(WHILE);
    assertThatTheSealWaitsAndThenKeepsAll();
  }

  @Test
  void aWriterCountsNoFollowerBeforeItsVnodeHasAdmittedIt() {
    cluster.publish(topic, "a1");
    holdAdmissionsFor(WHILE.multipliedBy(2));
    powerCycle(follower);
    powerCycle(bystander);

    var produced = peer.produce(segment, 0, 1, "a2");
    awaitCopy(follower, 2);
    awaitCopy(bystander, 2);
    cluster.runFor(Duration.ofMillis(500));

    assertThat(produced).isNotDone();
  }

  @Test
  void aRestoredFollowerIsAdmittedOnlyOnceItHasCaughtUp() {
    Drive.Copy backup = publishWhatOnlyTheWriterSeesTheFollowerFlush();
    restore(follower, backup);
    // The writer has seen the follower's watermark, and would have the disk quarantined.
    cluster.world().partition(List.of(writer.machine()), List.of(follower.machine()));
    awaitNewTenureOf(follower);
    cluster.runFor(WHILE);

    assertThat(active().id()).isEqualTo(segment.id());
    assertThat(admittedTenure()).isEqualTo(Tenure.FIRST);
    assertThat(cluster.awaitStatus(ClusterStatus::isServing).vnodes().getFirst().underReplicated())
        .isPositive();
  }

  @Test
  @Reaches(Mark.SEALED_COPIES_ARE_VERIFIED)
  void aSealedCopyThatARestoreTookIsRebuiltThoughNoRunningPeerSawItFlushed() {
    Drive.Copy backup = follower.machine().drive().copy();
    hideFromAllBut(follower, List.of(writer, leader));
    cluster.publish(topic, "a1");
    cluster.await(peer.send(leader, new Roll(new TopicName(topic), segment.id())));
    cluster.runFor(Duration.ofMillis(200));

    writer.machine().kill();
    leader.machine().kill();
    restore(follower, backup);

    awaitCopy(follower, 1);
    assertThat(follower.timesQuarantined()).isZero();
  }

  @Test
  void aPowerCutCostsNoQuestionAboutEachSealedCopy() {
    cluster.publish(topic, "a1");
    cluster.await(peer.send(leader, new Roll(new TopicName(topic), segment.id())));
    awaitFullReplication();
    var marks = new ReachedMarks();

    powerCycle(follower);
    awaitFullReplication();

    assertThat(marks.contains(Mark.SEALED_COPIES_ARE_VERIFIED)).isFalse();
  }

  @Test
  void aFollowerThatHearsOfALaterTenureOfItsDiskGoesBeyondIt() {
    var later = new Tenure(7L << Integer.SIZE);

    var unused = peer.send(follower, new Replicate(List.of(), later));

    cluster.awaitAnswer(
        () -> peer.send(follower, new Replicate(List.of())),
        reply -> reply.tenure().isAfter(later));
  }

  @Test
  void aCopyThatIsDamagedBeyondRepairDoesNotHoldUpTheSealAfterAPowerCut() {
    cluster.publish(topic, "a1");
    cluster.runFor(A_SORT);
    // Only the follower gets this batch, so nobody can repair it.
    var lone = new Batch(1, 1, 0, new ProducerId(1), 1, Bytes.utf8("only here"));
    cluster.await(
        peer.send(
            follower,
            new Replicate(List.of(new Replicate.Append(segment.id(), 0, List.of(lone))))));
    cluster.runFor(A_SORT);
    List<SimBroker> replicas = List.of(writer, follower, bystander);
    replicas.forEach(broker -> broker.machine().cutPower());
    DamagedOrphanHolderTest.flipBitOf("only here", follower);
    follower.start();
    cluster.awaitAnswer(() -> peer.send(follower, new GetCopyEnd(segment.id())), any -> true);
    cluster.awaitFailure(peer.send(follower, new ReadCopy(segment.id(), 1, 2, 1, true)));

    writer.start();
    bystander.start();

    cluster.publish(topic, "a2");
    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1", "a2");
    cluster.runFor(WHILE);
    assertThat(cluster.awaitStatus(status -> status.underReplicated() == 0).orphanedTails())
        .isEmpty();
  }

  @Test
  void theWriterOfASegmentWhoseOpeningWasGivenUpStopsAndItsRecordsAreListed() {
    ClusterMap map = cluster.await(cluster.admin().view()).map();
    List<SimBroker> voters =
        map.replicasOf(map.ring().ownerOf(topic)).stream()
            .map(cluster::withDisk)
            .filter(each -> !each.equals(leader))
            .toList();
    Producer producer = cluster.client().producer();
    cluster.await(producer.send(topic, "a", "a1"));
    voters.getLast().machine().kill();
    Drive.Copy backup = voters.getFirst().machine().drive().copy();
    hideFromAllBut(voters.getFirst(), List.of(leader));
    DoomedRange.rollUntil(
        cluster,
        topic,
        next ->
            !next.id().equals(segment.id())
                && Collections.disjoint(next.placement().replicas(), raftHosts));
    cluster.await(producer.send(topic, "a", "a2"));
    leader.machine().kill();
    restore(voters.getFirst(), backup);
    voters.getLast().start();

    cluster.giveUp(leader);
    cluster.runFor(WHILE);
    cluster.await(producer.send(topic, "a", "a3"));

    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1", "a3");
    OrphanedTail tail =
        cluster.awaitStatus(status -> !status.orphanedTails().isEmpty()).orphanedTails().getFirst();
    assertThat(SimCluster.valuesOf(cluster.await(cluster.admin().readOrphans(tail, tail.from()))))
        .containsExactly("a2");
  }

  private void assertThatTheSealWaitsAndThenKeepsAll() {
    assertThat(active().id()).isEqualTo(segment.id());
    assertThat(follower.timesQuarantined()).isZero();
    writer.start();
    cluster.publish(topic, "a3");
    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }

  private void restoreFollowerWhileTheWriterIsDown() {
    Drive.Copy backup = publishWhatOnlyTheWriterSeesTheFollowerFlush();
    writer.machine().kill();
    cluster.world().breakConnections(writer.machine(), bystander.machine());
    restore(follower, backup);
  }

  private Drive.Copy publishWhatOnlyTheWriterSeesTheFollowerFlush() {
    cluster.publish(topic, "a1");
    Drive.Copy backup = follower.machine().drive().copy();
    hideFromAllBut(follower, List.of(writer));
    cluster.world().cut(writer.machine(), bystander.machine());
    cluster.publish(topic, "a2");
    return backup;
  }

  /** Any other broker that heard from it would later have its restored disk quarantined. */
  private void hideFromAllBut(SimBroker hidden, List<SimBroker> witnesses) {
    cluster.othersThan(hidden).stream()
        .filter(other -> !witnesses.contains(other))
        .forEach(other -> cluster.world().cut(hidden.machine(), other.machine()));
  }

  private void restore(SimBroker broker, Drive.Copy backup) {
    broker.machine().drive().restore(backup);
    cluster
        .othersThan(broker)
        .forEach(other -> cluster.world().breakConnections(broker.machine(), other.machine()));
    cluster.world().heal();
    broker.start();
  }

  private void holdAdmissionsFor(Duration delay) {
    cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof AdmitFollowers) {
                sent.hold(delay);
              }
            });
  }

  private void powerCycle(SimBroker broker) {
    broker.machine().cutPower();
    broker.start();
    awaitNewTenureOf(broker);
  }

  private void awaitNewTenureOf(SimBroker broker) {
    DiskId disk = segment.placement().followers().get(broker.equals(follower) ? 0 : 1);
    cluster.awaitAnswer(
        () -> peer.send(leader, new ClusterRequest.View()),
        view -> view.tenureOf(disk).isAfter(Tenure.FIRST));
  }

  private void awaitCopy(SimBroker holder, long end) {
    cluster.awaitAnswer(
        () -> peer.send(holder, new GetCopyEnd(segment.id())), copy -> copy.position() == end);
  }

  private void awaitFullReplication() {
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  private Tenure admittedTenure() {
    return active().placement().tenureOf(followerDisk);
  }

  private Segment active() {
    return cluster.describe(topic).ranges().getFirst();
  }

  private boolean createsItApartFromRaft(String name) {
    return Collections.disjoint(
        cluster.createTopic(name).ranges().getFirst().placement().replicas(), raftHosts);
  }
}
