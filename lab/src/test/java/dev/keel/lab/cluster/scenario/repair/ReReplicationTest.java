package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.GossipMessage;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The copies of a lost disk are made again elsewhere, so the next loss is again only the first. */
class ReReplicationTest {
  private static final TopicSettings SMALL_SEGMENTS =
      TopicSettings.DEFAULT.withSegments(2048, 60_000);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void everyDiskIsWipedInTurnUnderLoad(int brokers) {
    SimCluster cluster = new SimCluster(1, brokers, StorageSettings.TINY);
    KeyedLoad feeds = withHistory(cluster).at(20);

    for (SimBroker broker : cluster.brokers()) {
      broker.machine().wipe();
      broker.start();
      awaitRepair(cluster);
    }

    feeds.audit();
  }

  @Test
  void aTopicThatNobodyTouchesOutlivesAllTheBrokersThatItWasWrittenTo() {
    SimCluster cluster = new SimCluster(1, 6, StorageSettings.TINY);
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1", "a2");
    List<SimBroker> first =
        cluster.describe("arrivals").ranges().getFirst().placement().replicas().stream()
            .map(cluster::withDisk)
            .toList();

    for (SimBroker broker : first) {
      broker.machine().kill();
      awaitRepair(cluster);
    }

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2");
  }

  @Test
  void aBrokerThatIsBackInTimeIsSentNothingThatItHas() {
    SimCluster cluster = new SimCluster(1, 5, StorageSettings.DEFAULT);
    cluster.createTopic("arrivals", SMALL_SEGMENTS.withMinRanges(4));
    for (char key = 'a'; key <= 'z'; key++) {
      cluster.publish("arrivals", String.valueOf(key).repeat(100_000));
    }
    awaitRepair(cluster);
    long sentBefore = bytesSent(cluster);
    LongAdder padding = new LongAdder();
    cluster.world().tap(sent -> padding.add(paddingBytesOf(Frame.CODEC.decode(sent.frame()))));

    cluster.brokers().getFirst().machine().kill();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.brokers().getFirst().start();
    awaitRepair(cluster);

    assertThat(bytesSent(cluster) - sentBefore - padding.sum()).isLessThan(500_000);
  }

  @Test
  void aLostBrokerThatComesBackFreesWhatWasDeletedMeanwhile() {
    SimCluster cluster = new SimCluster(1, 4, StorageSettings.TINY);
    SimBroker away = leaveWithRecordsThatAreThenDeleted(cluster);

    away.start();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(away.machine().disk().list()).noneMatch(file -> file.startsWith("sorted"));
  }

  @Test
  void aBrokerThatStaysAwayForDaysIsForgottenAndFreesWhatWasDeletedByItsOwnAudit() {
    SimCluster cluster = new SimCluster(1, 4, StorageSettings.TINY);
    SimBroker away = leaveWithRecordsThatAreThenDeleted(cluster);

    for (int day = 0; day < 2; day++) {
      cluster.brokers().forEach(broker -> broker.machine().clock().skip(Duration.ofDays(1)));
      cluster.runFor(Duration.ofSeconds(2));
    }
    away.start();
    cluster.runFor(Duration.ofSeconds(9));

    // Nobody remembers to tell it of the deletion, and its audit begins only after ten seconds.
    assertThat(away.machine().disk().list()).anyMatch(file -> file.startsWith("sorted"));
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(away.machine().disk().list()).noneMatch(file -> file.startsWith("sorted"));
  }

  @Test
  void aFullDiskThatIsReplacedAtOnceByAnotherFullOneIsStillRebuilt() {
    SimCluster cluster = new SimCluster(1, 4, StorageSettings.TINY);
    for (int i = 0; i < 8; i++) {
      cluster.createTopic("arrivals-" + i, SMALL_SEGMENTS);
      cluster.publish("arrivals-" + i, "a".repeat(3_000));
    }
    SimBroker cramped = cluster.brokers().getLast();
    cramped.machine().drive().limitTo(400 << 10);
    awaitRepair(cluster);
    cluster.runFor(Duration.ofSeconds(5));

    cramped.machine().wipe();
    cramped.start();

    awaitRepair(cluster);
  }

  private static SimBroker leaveWithRecordsThatAreThenDeleted(SimCluster cluster) {
    cluster.createTopic("arrivals");
    IntStream.range(0, 10).forEach(i -> cluster.publish("arrivals", "a".repeat(100_000)));
    SimBroker away = cluster.writerOf("arrivals");
    cluster.runFor(Duration.ofSeconds(5));
    away.machine().kill();
    cluster.awaitStatus(status -> status.view().map().roster().size() == 3);
    cluster.await(cluster.admin().deleteTopic("arrivals"));
    cluster.runFor(Duration.ofSeconds(10));
    return away;
  }

  private static KeyedLoad withHistory(SimCluster cluster) {
    cluster.createTopic("arrivals", SMALL_SEGMENTS.withMinRanges(4));
    KeyedLoad feeds = KeyedLoad.trickle(cluster, "arrivals").at(1000);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.describe("arrivals").sealedSegments()).isGreaterThan(10);
    return feeds;
  }

  private static void awaitRepair(SimCluster cluster) {
    cluster.runFor(Duration.ofSeconds(5));
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  private static int paddingBytesOf(Frame frame) {
    return switch (frame) {
      case Frame.Hello hello -> hello.padding().length();
      case Frame.Welcome welcome -> welcome.padding().length();
      case Frame.Ping ping -> ping.padding().length();
      case Frame.Call(long id, ClusterRequest.Ping(GossipMessage probe)) ->
          2 * probe.padding().length(); // Its reply has as much.
      default -> 0;
    };
  }

  private static long bytesSent(SimCluster cluster) {
    return cluster.brokers().stream().mapToLong(broker -> broker.machine().bytesSent()).sum();
  }
}
