package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies;
import dev.keel.simulator.World;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No broker keeps a copy that no vnode needs. */
class SurplusCopyTest {
  private static final String TOPIC = "arrivals";
  private static final Duration AN_AUDIT = Duration.ofSeconds(25);

  private final SimCluster cluster = new SimCluster(1, 4, StorageSettings.TINY);
  private final Segment segment = cluster.createTopic(TOPIC).ranges().getFirst();
  private final SimBroker writer = cluster.writerOf(TOPIC);
  private final SimBroker follower = cluster.withDisk(segment.placement().followers().getFirst());
  private final RawClient probe = RawClient.posingAsBroker(cluster);

  @Test
  void aFollowerThatWasReplacedWhileAliveDiscardsItsCopyAndCanTakeItAgain() {
    publishToAll("a1");
    cluster.await(
        probe.send(
            writer,
            new DataRequest.DropFollower(
                segment.id(), segment.placement().followers().getFirst())));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(holders(segment)).hasSize(4);

    seal(TOPIC);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(holders(segment)).isEqualTo(cluster.othersThan(follower));
    lose(writer);
    assertThat(holders(segment)).isEqualTo(cluster.othersThan(writer));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void aLostBrokerThatReturnsLeavesThreeCopies() {
    publishToAll("a1");
    seal(TOPIC);
    lose(follower);

    follower.start();
    cluster.runFor(AN_AUDIT);

    assertThat(holders(segment)).hasSize(3);
  }

  @Test
  void aBrokerThatReturnsAfterDaysDiscardsTheCopiesOfRebuiltAndDeletedSegments() {
    Segment deleted =
        cluster.createTopic("departures", TopicSettings.DEFAULT.withMinRanges(8)).ranges().stream()
            .filter(
                range ->
                    range
                        .placement()
                        .replicas()
                        .contains(segment.placement().followers().getFirst()))
            .findFirst()
            .orElseThrow();
    cluster.publish(
        "departures",
        IntStream.range(0, 90).mapToObj(i -> Character.toString('!' + i)).toArray(String[]::new));
    publishToAll("a1");
    seal(TOPIC);
    assertThat(holders(deleted)).contains(follower);
    lose(follower);
    cluster.await(cluster.admin().deleteTopic("departures"));
    letDaysPass();

    follower.start();
    cluster.runFor(AN_AUDIT);

    assertThat(holders(segment)).isEqualTo(cluster.othersThan(follower));
    assertThat(holders(deleted)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  @Reaches(Mark.TAIL_IS_DISMISSED)
  void anUnacknowledgedTailIsDiscardedEvenAfterDays(int acknowledged) {
    cluster.readValues(TOPIC, Start.EARLIEST);
    if (acknowledged == 1) {
      publishToAll("a1");
    }
    // A writer takes a record only while it reaches most brokers.
    cluster.addBroker();
    cluster.runFor(Duration.ofSeconds(2));
    var followers =
        segment.placement().followers().stream().map(disk -> cluster.withDisk(disk).machine());
    cluster.world().partition(List.of(writer.machine()), followers.toList());
    var unused = probe.produce(segment, 0, 1, "a2");
    cluster.runFor(Duration.ofMillis(100));
    assertThat(holds(writer, segment, acknowledged)).isTrue();
    writer.machine().cutPower();
    cluster.publish(TOPIC, "a3");
    cluster.world().heal();
    lose(writer);
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).doesNotContain("a2");
    letDaysPass();

    writer.start();
    cluster.runFor(AN_AUDIT);

    assertThat(holds(writer, segment, acknowledged)).isFalse();
  }

  @Test
  void aBrokerThatReturnsAfterDaysKeepsItsCopyWhileAReplicaIsDown() {
    publishToAll("a1");
    seal(TOPIC);
    lose(follower);
    letDaysPass();
    writer.machine().kill();

    follower.start();
    for (int second = 0; second < AN_AUDIT.toSeconds(); second++) {
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(holders(segment)).contains(follower);
    }
  }

  /**
   * The replicas lose power as the audit begins, so gossip and the vnode's connections hold them
   * up.
   */
  @Test
  void aForgottenCopyIsKeptAndReadIfAllThreeReplicasDieDuringItsAudit() {
    var large = new SimCluster(new World(1), 12, 1, StorageSettings.TINY);
    String topic = topicApartFromItsVnode(large);
    Segment only = large.describe(topic).ranges().getFirst();
    SimBroker forgotten = large.withDisk(only.placement().followers().getFirst());
    var reader = RawClient.posingAsBroker(large);
    large.publish(topic, "a1");
    large.await(large.admin().split(topic, Bytes.utf8("a")));
    large.awaitStatus(status -> status.underReplicated() == 0);
    forgotten.machine().kill();
    large.awaitStatus(
        status -> status.view().map().roster().size() == 11 && status.underReplicated() == 0);
    letDaysPass(large);
    List<SimBroker> replicas =
        large.othersThan(forgotten).stream()
            .filter(broker -> holds(large, reader, broker, only, 0))
            .toList();
    // The repair may have chosen the vnode's leader, which has to outlive the three.
    if (replicas.contains(large.leaderFor(topic))) {
      large.pause(large.leaderFor(topic), Duration.ofSeconds(2));
      large.runFor(Duration.ofSeconds(3));
    }
    assertThat(replicas).hasSize(3).doesNotContain(large.leaderFor(topic));

    large
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof FindNeededCopies find
                  && find.copies().contains(only.id())
                  && only.placement().followers().getFirst().equals(find.holder())
                  && replicas.getFirst().machine().isRunning()) {
                replicas.forEach(broker -> broker.machine().cutPower());
              }
            });
    forgotten.start();
    large.runFor(AN_AUDIT);

    assertThat(replicas).noneMatch(broker -> broker.machine().isRunning());
    assertThat(holds(large, reader, forgotten, only, 0)).isTrue();
    var copy = large.await(large.client().read(topic, Start.EARLIEST));
    assertThat(SimCluster.valuesOf(large.await(copy.poll(1, AN_AUDIT)).records()))
        .containsExactly("a1");
  }

  @Test
  @Reaches(Mark.AUDIT_DISCARDS_A_COPY)
  void aForgottenCopyThatWasKeptForAReplicaThatWasDownIsDiscardedOnceThatIsBack() {
    publishToAll("a1");
    seal(TOPIC);
    lose(follower);
    letDaysPass();
    follower.start();
    cluster.runFor(Duration.ofSeconds(5));
    writer.machine().kill();
    cluster.runFor(Duration.ofSeconds(12));

    writer.start();
    cluster.runFor(AN_AUDIT);

    assertThat(holders(segment)).hasSize(3);
  }

  @Test
  @Reaches(Mark.AUDIT_DISCARDS_A_COPY)
  void aCopyIsKeptIfAReplicaLacksWhatTheMetadataSaysThatItHas() {
    publishToAll("a1");
    seal(TOPIC);
    lose(follower);
    cluster.await(probe.sendAfresh(writer, new DataRequest.DeleteCopy(segment.id(), 0)));
    assertThat(hasWholeCopy(writer)).isFalse();

    follower.start();
    cluster.runUntil(() -> follower.whyNotReady().isEmpty());
    Duration end = cluster.world().now().plus(AN_AUDIT);
    while (cluster.world().now().compareTo(end) < 0) {
      boolean allKept = cluster.othersThan(writer).stream().allMatch(this::hasWholeCopy);
      assertThat(allKept || hasWholeCopy(writer)).as("three copies").isTrue();
      cluster.runFor(Duration.ofMillis(5));
    }

    // The writer has taken its copy again, and only that made one of the others a surplus.
    assertThat(holders(segment)).hasSize(3).contains(follower, writer).allMatch(this::hasWholeCopy);
  }

  /** A vnode that lost its majority along with the segment's replicas could serve no read. */
  private static String topicApartFromItsVnode(SimCluster cluster) {
    ClusterMap map = cluster.await(cluster.admin().freshView()).map();
    for (int i = 0; ; i++) {
      String topic = TOPIC + i;
      var replicas = cluster.createTopic(topic).ranges().getFirst().placement().replicas();
      if (Collections.disjoint(replicas, map.ring().at(Ring.hashOf(topic)).replicaSet().disks())) {
        return topic;
      }
    }
  }

  /** Unlike a read, this sets off no repair. */
  private boolean hasWholeCopy(SimBroker broker) {
    var confirm = new DataRequest.ConfirmCopies(Map.of(segment.id(), 1L));
    return !cluster.await(probe.sendAfresh(broker, confirm)).segments().isEmpty();
  }

  private void publishToAll(String value) {
    cluster.publish(TOPIC, value);
    cluster.runFor(Duration.ofMillis(100));
  }

  private void seal(String topic) {
    cluster.await(cluster.admin().split(topic, Bytes.utf8("a")));
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  private void lose(SimBroker broker) {
    broker.machine().kill();
    cluster.awaitStatus(
        status ->
            status.view().map().roster().size() == cluster.brokers().size() - 1
                && status.underReplicated() == 0);
  }

  /** Long enough for the vnodes to forget a disk that is off the roster. */
  private void letDaysPass() {
    letDaysPass(cluster);
  }

  private static void letDaysPass(SimCluster cluster) {
    cluster.runFor(Duration.ofSeconds(10));
    for (int day = 0; day < 3; day++) {
      cluster.brokers().forEach(broker -> broker.machine().clock().skip(Duration.ofDays(1)));
      cluster.runFor(Duration.ofSeconds(2));
    }
  }

  private List<SimBroker> holders(Segment of) {
    return cluster.brokers().stream()
        .filter(broker -> broker.machine().isRunning() && holds(broker, of, 0))
        .toList();
  }

  private boolean holds(SimBroker broker, Segment of, long position) {
    return holds(cluster, probe, broker, of, position);
  }

  private static boolean holds(
      SimCluster cluster, RawClient probe, SimBroker broker, Segment of, long position) {
    var read =
        probe.sendAfresh(
            broker, new DataRequest.ReadCopy(of.id(), position, position + 1, 1, true));
    cluster.runUntil(read::isDone);
    return !read.isCompletedExceptionally() || cluster.awaitFailure(read).code() != ErrorCode.MOVED;
  }
}
