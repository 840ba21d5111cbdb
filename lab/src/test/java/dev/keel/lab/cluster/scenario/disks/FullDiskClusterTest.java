package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.Segment;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskClusterTest {
  private static final String VALUE = "x" + Incompressible.text(1_999);

  /** No segment could take a record there either, and each roll uses up the others' reserves. */
  @Test
  void noWriterIsMovedToTheOnlyBrokerThatHasRoom() {
    var cluster = new SimCluster(1);
    var before = cluster.createTopic("kept").ranges();
    SimBroker writer = cluster.writerOf("kept");

    fillToTheLastByte(cluster.othersThan(writer).getFirst());
    cluster.runFor(Duration.ofSeconds(10));
    fillToTheLastByte(writer);
    cluster.awaitStatus(
        status ->
            status.view().liveness().values().stream()
                    .filter(each -> each.condition().full())
                    .count()
                == 2);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.describe("kept").ranges()).isEqualTo(before);
  }

  @Test
  void whenNoBrokerHasRoomProducersAreToldAndAllElseGoesOn() {
    var cluster = new SimCluster(1);
    cluster.createTopic("kept");
    cluster.createTopic("bulk");
    cluster.publish("kept", "a1");
    cluster.brokers().forEach(broker -> broker.machine().drive().limitTo(2 << 20));

    int taken = fill(cluster, "bulk");

    assertThat(cluster.readValues("bulk", Start.EARLIEST)).hasSizeBetween(taken, taken + 1);
    assertCommitsGoThrough(cluster, "kept");
    cluster.await(cluster.admin().deleteTopic("bulk"));
    cluster.publish("kept", "a2");
    assertThat(cluster.readValues("kept", Start.EARLIEST)).containsExactly("a1", "a2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newTopicsAndGroupsAreRefusedWhileTheClusterCanStillBeEmptied(boolean topics) {
    var cluster = new SimCluster(1);
    cluster.createTopic("kept");
    cluster.createTopic("bulk");
    cluster.publish("kept", "a1");
    cluster.await(
        cluster.await(cluster.client().join("billing", List.of("kept"), Start.EARLIEST)).leave());
    cluster.brokers().forEach(broker -> broker.machine().drive().limitTo(2 << 20));
    fill(cluster, "bulk");

    CompletableFuture<?> last = CompletableFuture.completedFuture(null);
    for (int made = 0; !last.isCompletedExceptionally(); made++) {
      assertThat(made).isLessThan(20_000);
      String name = "n".repeat(190) + made;
      last =
          topics
              ? cluster.admin().createTopic(name, TopicSettings.DEFAULT)
              : cluster
                  .client()
                  .join(name, List.of("kept"), Start.LATEST)
                  .thenCompose(GroupConsumer::leave);
      cluster.runUntil(last::isDone);
    }

    assertThat(cluster.awaitFailure(last).code()).isEqualTo(ErrorCode.DISK_FULL);
    assertCommitsGoThrough(cluster, "kept");
    cluster.await(cluster.admin().deleteTopic("bulk"));
    cluster.createTopic("later");
  }

  @Test
  void joinsCannotUseUpTheSpaceForADeletionButMembersStillReplaceOneAnother() {
    var cluster = new SimCluster(new World(1), 3, 1, StorageSettings.TINY);
    List<String> topics = IntStream.range(0, 32).mapToObj(i -> "n".repeat(190) + i).toList();
    topics.forEach(cluster::createTopic);
    cluster.createTopic("bulk");
    Supplier<CompletableFuture<GroupConsumer>> join =
        () -> cluster.client().join("billing", List.of("bulk"), Start.LATEST);
    List<GroupConsumer> members = Stream.generate(join).limit(4).map(cluster::await).toList();
    cluster.await(cluster.client().join("crowd", topics, Start.LATEST));
    cluster.brokers().forEach(broker -> broker.machine().drive().limitTo(2 << 20));
    fill(cluster, "bulk");

    List<CompletableFuture<?>> crowd = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      crowd.add(cluster.client().join("crowd", topics, Start.LATEST));
      cluster.runFor(Duration.ofMillis(80));
    }
    members.forEach(member -> cluster.await(member.leave()));
    List<CompletableFuture<GroupConsumer>> restarts = Stream.generate(join).limit(6).toList();
    cluster.runUntil(() -> restarts.stream().allMatch(CompletableFuture::isDone));

    cluster.await(cluster.admin().deleteTopic("bulk"));
    cluster.createTopic("later");
    assertThat(cluster.awaitFailure(crowd.getLast()).code()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(restarts).filteredOn(each -> !each.isCompletedExceptionally()).hasSize(4);
  }

  @Test
  void retentionMakesRoomOnFullDisks() {
    var cluster = new SimCluster(1);
    cluster.createTopic("bulk", TopicSettings.DEFAULT.withSegments(64 << 10, 3_600_000));
    cluster.brokers().forEach(broker -> broker.machine().drive().limitTo(2 << 20));
    fill(cluster, "bulk");

    cluster.await(cluster.admin().alterTopic("bulk", settings -> settings.withRetention(1_000, 0)));

    cluster.publish("bulk", "a1");
  }

  @Test
  void aFullWriterHasItsWorkTakenAwayAndIsFilledInOnceItHasRoom() {
    var cluster = new SimCluster(1);
    cluster.createTopic("arrivals");
    SimBroker full = cluster.writerOf("arrivals");
    var feeds = new KeyedLoad(cluster, "arrivals", 3, 8).at(200);
    cluster.runFor(Duration.ofSeconds(2));

    fillToTheLastByte(full);
    cluster.runFor(Duration.ofSeconds(5));
    long heldBytes = sortedBytes(full);
    cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.writerOf("arrivals")).isNotEqualTo(full);
    assertThat(sortedBytes(full)).as("as follower and filler").isLessThanOrEqualTo(heldBytes);

    full.machine().drive().removeLimit();
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    feeds.audit();
    assertThat(feeds.longestWait()).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void aFullWriterRefusesThoughItsFollowersHaveRoom() {
    var cluster = new SimCluster(1);
    Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
    var probe = new RawClient(cluster);
    cluster.publish("arrivals", "a1");
    fillToTheLastByte(cluster.writerOf("arrivals"));

    for (int sequence = 1; ; sequence++) {
      var answer = probe.produce(segment, 0, sequence, VALUE);
      cluster.runUntil(answer::isDone);
      if (answer.isCompletedExceptionally()) {
        assertThat(cluster.awaitFailure(answer))
            .extracting(Failure::code, Failure::outcome)
            .containsExactly(ErrorCode.DISK_FULL, Outcome.REFUSED);
        return;
      }
    }
  }

  @Test
  void aWriterWhoseFollowersAreFullRefusesToo() {
    var cluster = new SimCluster(1);
    cluster.createTopic("bulk");
    List<SimBroker> followers = cluster.othersThan(cluster.writerOf("bulk"));
    cluster.publish("bulk", "a1");
    followers.forEach(FullDiskClusterTest::fillToTheLastByte);
    cluster.runFor(Duration.ofSeconds(2));

    // The writer learns of the full disks from one record, which the seal then saves.
    assertThat(fill(cluster, "bulk")).isEqualTo(1);
    assertThat(fill(cluster, "bulk")).isZero();
    assertThat(cluster.readValues("bulk", Start.EARLIEST)).containsExactly("a1", VALUE);
    assertThat(cluster.describe("bulk").sealedSegments()).isLessThan(3);

    followers.getFirst().machine().drive().removeLimit();
    cluster.publish("bulk", "a2");
  }

  @Test
  void fullReplicasStillHelpASealSoThatATopicCanBeDeleted() {
    var cluster = new SimCluster(1);
    cluster.createTopic("bulk");
    SimBroker writer = cluster.writerOf("bulk");
    SimBroker laggard = cluster.othersThan(writer).getFirst();
    cluster.publish("bulk", "a1");
    laggard.machine().kill();
    cluster.publish("bulk", "a2");
    writer.machine().kill();
    cluster.brokers().forEach(FullDiskClusterTest::fillToTheLastByte);
    laggard.start();

    assertThat(cluster.readValues("bulk", Start.EARLIEST)).containsExactly("a1", "a2");
    cluster.await(cluster.admin().deleteTopic("bulk"));
  }

  @Test
  void aClusterStartsOnDisksThatOthersHaveFilledAndRecoversByItself() {
    var cluster = new SimCluster(1);
    cluster.createTopic("arrivals");
    var feeds = new KeyedLoad(cluster, "arrivals", 3, 8).at(200);
    cluster.runFor(Duration.ofSeconds(5));

    for (int life = 0; life < 3; life++) {
      cluster.brokers().forEach(broker -> broker.machine().cutPower());
      cluster.brokers().forEach(FullDiskClusterTest::fillToTheLastByte);
      cluster.brokers().forEach(SimBroker::start);
      cluster.runFor(Duration.ofSeconds(3));
    }
    assertCommitsGoThrough(cluster, "arrivals");

    cluster.brokers().forEach(broker -> broker.machine().drive().removeLimit());
    cluster.runFor(Duration.ofSeconds(5));
    feeds.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void aWipedBrokerWithNoRoomForItsIdentityOrItsMapJoinsOnceThereIsSome(int roomBytes) {
    var cluster = new SimCluster(1);
    SimBroker wiped = cluster.brokers().getFirst();
    wiped.machine().wipe();
    wiped.machine().drive().limitTo(roomBytes);

    wiped.start();
    cluster.runFor(Duration.ofSeconds(5));
    wiped.machine().drive().removeLimit();

    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  private static void fillToTheLastByte(SimBroker broker) {
    Drive drive = broker.machine().drive();
    drive.limitTo(drive.usedBytes());
  }

  private static long sortedBytes(SimBroker broker) {
    return broker.machine().disk().list().stream()
        .filter(name -> name.startsWith("sorted"))
        .mapToLong(broker.machine().drive()::sizeOf)
        .sum();
  }

  /** Publishes until a record fails, which must be for want of room, and says how many did not. */
  private static int fill(SimCluster cluster, String topic) {
    try (Producer producer = cluster.client().producer()) {
      for (int taken = 0; taken < 10_000; taken++) {
        try {
          cluster.await(producer.send(topic, "k", VALUE));
        } catch (KeelException e) {
          assertThat(e.code()).isEqualTo(ErrorCode.DISK_FULL);
          return taken;
        }
      }
    }
    throw new AssertionError("The disks never filled.");
  }

  private static void assertCommitsGoThrough(SimCluster cluster, String topic) {
    try (GroupConsumer member =
        cluster.await(cluster.client().join("billing", List.of(topic), Start.EARLIEST))) {
      Delivery delivery = cluster.await(member.poll(10, Duration.ofSeconds(10)));
      assertThat(delivery.records()).isNotEmpty();
      cluster.await(member.commit(delivery.cursor()));
    }
  }
}
