package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.Replicate;
import dev.keel.simulator.Drive;
import dev.keel.simulator.Machine;
import dev.keel.simulator.testing.Reaches;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedDiskTest {
  private static final String TOPIC = "arrivals";

  /** More than a broker keeps in memory, and each large enough to have a block to itself. */
  private static final List<String> VALUES =
      IntStream.range(0, 100)
          .mapToObj(i -> "a-%03d-".formatted(i) + Incompressible.text(600))
          .toList();

  private final SimCluster cluster = new SimCluster(1);
  private final Segment segment = cluster.createTopic(TOPIC).ranges().getFirst();
  private final SimBroker writer = cluster.writerOf(TOPIC);
  private final List<SimBroker> followers = cluster.othersThan(writer);

  @Test
  @Reaches(Mark.DAMAGED_SEALED_COPY_IS_REFILLED)
  void theScrubRepairsASealedSegmentThatNobodyReads() {
    publish();
    seal();

    String file = rot(writer, 10);
    awaitGone(writer, file);

    assertWhole(writer);
  }

  @Test
  @Reaches(Mark.DAMAGED_SEALED_COPY_IS_REFILLED)
  void aDamagedCopyCountsAsMissingUntilItIsRepaired() {
    publish();
    seal();
    followers.forEach(follower -> rot(follower, 10));
    String file = rot(writer, 10);

    cluster.awaitStatus(status -> status.underReplicated() == 1);
    cluster.brokers().forEach(SimBroker::restart);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.awaitStatus(ClusterStatus::isServing).underReplicated()).isOne();

    cluster.await(cluster.admin().deleteTopic(TOPIC));
    awaitGone(writer, file);
  }

  @Test
  @Reaches(Mark.DAMAGED_SEALED_COPY_IS_REFILLED)
  void aReaderOfASealedSegmentGoesRoundDamageInEveryReplica() {
    publish();
    seal();

    for (int i = 0; i < 3; i++) {
      rot(cluster.brokers().get(i), 10 + 10 * i);
    }

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(VALUES);
  }

  @Test
  @Reaches(Mark.FENCE_FINDS_A_DAMAGED_COPY)
  void aReaderOfAnActiveSegmentGoesRoundDamageAtItsWriter() {
    publish();

    String file = rot(writer, 10);

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(VALUES);
    awaitGone(writer, file);
    assertWhole(writer);
  }

  @Test
  void anIdleActiveSegmentIsRolledToRepairAFollower() {
    publish();

    String file = rot(followers.getFirst(), 10);
    awaitGone(followers.getFirst(), file);

    assertThat(cluster.describe(TOPIC).sealedSegments()).isOne();
    assertWhole(followers.getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Reaches(inSomeCase = {Mark.FENCE_FINDS_A_DAMAGED_COPY, Mark.DAMAGED_SEALED_COPY_IS_REFILLED})
  void twoReplicasDamagedInDifferentPlacesLoseNothingThoughTheThirdIsGone(boolean isSealed) {
    publish();
    if (isSealed) {
      seal();
    }
    followers.forEach(follower -> follower.machine().kill());
    writer.machine().wipe();

    List<String> files = List.of(rot(followers.get(0), 10), rot(followers.get(1), 20));
    followers.forEach(SimBroker::start);
    for (int i = 0; i < 2; i++) {
      awaitGone(followers.get(i), files.get(i));
    }

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(VALUES);
    followers.forEach(this::assertWhole);
  }

  @Test
  @Reaches(Mark.FENCE_FINDS_A_DAMAGED_COPY)
  void aDamagedCopyGivesNoLengthSoALaggardCannotEndTheSegmentEarly() {
    SimBroker laggard = followers.get(0);
    SimBroker damaged = followers.get(1);
    laggard.machine().kill();
    publish();
    writer.machine().kill();
    rot(damaged, 10);
    cluster.runFor(Duration.ofSeconds(10));
    damaged.restart();

    laggard.start();
    cluster.runFor(Duration.ofSeconds(30));
    writer.start();

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(VALUES);
  }

  @Test
  @Reaches(Mark.FENCE_FINDS_A_DAMAGED_COPY)
  void aDamagedCopyKeepsWhatNoOtherReplicaStillHas() {
    SimBroker laggard = followers.get(0);
    SimBroker damaged = followers.get(1);
    VALUES.subList(0, 50).forEach(value -> cluster.publish(TOPIC, value));
    laggard.machine().kill();
    VALUES.subList(50, 100).forEach(value -> cluster.publish(TOPIC, value));
    cluster.runFor(Duration.ofSeconds(3));
    writer.machine().wipe();
    rot(damaged, 10);
    cluster.runFor(Duration.ofSeconds(10));

    laggard.start();

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(VALUES);
  }

  @Test
  void oneDiskAfterAnotherIsHarmedUnderLoad() {
    cluster.await(
        cluster.admin().alterTopic(TOPIC, settings -> settings.withSegments(64 << 10, 3_600_000)));
    var feeds = new KeyedLoad(cluster, TOPIC, 3, 8).at(200);

    for (int round = 0; round < 6; round++) {
      cluster.runFor(Duration.ofSeconds(3));
      SimBroker victim = cluster.brokers().get(round % 3);
      Drive drive = victim.machine().drive();
      Predicate<String> sorted = name -> name.startsWith("sorted");
      awaitGone(
          victim,
          (round < 3 ? drive.flipSomeBit(sorted) : drive.truncateSomeFile(sorted)).orElseThrow());
    }

    feeds.audit();
  }

  @Test
  void aDamagedCopyThatNoVnodeWantsIsGivenUp() {
    var batch = new Batch(0, 1, 0, new ProducerId(1), 1, Bytes.utf8(VALUES.getFirst()));
    var stray = new Replicate.Append(new SegmentId(new TopicId(1), 1), 0, List.of(batch));
    cluster.await(RawClient.posingAsBroker(cluster).send(writer, new Replicate(List.of(stray))));
    cluster.runFor(Duration.ofSeconds(3));

    awaitGone(writer, rot(writer, 0));
  }

  @Test
  void aRottenJournalIsWrittenAgainWithTheRaftStateInIt() {
    publish();
    String file = firstFile(writer, "journal", contents -> true);

    writer.machine().drive().flipBit(file, 30);
    awaitGone(writer, file);
    writer.restart();
    followers.getFirst().machine().wipe();

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(VALUES);
  }

  private void publish() {
    VALUES.forEach(value -> cluster.publish(TOPIC, value));
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void seal() {
    cluster.await(cluster.admin().split(TOPIC, Bytes.EMPTY));
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  /** Flips a bit of one record in a broker's sorted files, and says which file that was. */
  private static String rot(SimBroker broker, int record) {
    String value = VALUES.get(record);
    String file = firstFile(broker, "sorted", contents -> contents.contains(value));
    broker.machine().drive().flipBit(file, contents(broker, file).indexOf(value));
    return file;
  }

  private static String firstFile(SimBroker broker, String kind, Predicate<String> test) {
    return broker.machine().disk().list().stream()
        .filter(name -> name.startsWith(kind) && test.test(contents(broker, name)))
        .findFirst()
        .orElseThrow();
  }

  private static String contents(SimBroker broker, String file) {
    Bytes bytes = broker.machine().disk().readAll(file).orElseThrow();
    return new String(bytes.toArray(), StandardCharsets.ISO_8859_1);
  }

  /**
   * A simulated disk shows a call's effect before its time has come, and a kill would undo that.
   */
  private void awaitGone(SimBroker broker, String file) {
    Machine machine = broker.machine();
    cluster.runUntil(() -> !machine.drive().isBusy() && !machine.disk().list().contains(file));
  }

  private void assertWhole(SimBroker replica) {
    RawClient probe = RawClient.posingAsBroker(cluster);
    for (long from = 0; from < VALUES.size(); ) {
      var request = new DataRequest.ReadCopy(segment.id(), from, VALUES.size(), 1 << 20, true);
      from = cluster.await(probe.send(replica, request)).batches().getLast().end();
    }
  }
}
