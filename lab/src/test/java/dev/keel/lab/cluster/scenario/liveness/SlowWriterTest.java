package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Ring;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of five brokers is slow, and is never silent for long enough to be given up. */
class SlowWriterTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(1, 5, StorageSettings.SMALL);
  private final SimBroker writer = cluster.writerOf(cluster.createTopic(TOPIC).name().value());
  private final Producer producer = cluster.client().producer();
  private final List<CompletableFuture<?>> sends = new ArrayList<>();

  @Test
  void itsSegmentsMoveIfItsLinksCannotCarryTheirLoad() {
    cluster.othersThan(writer).forEach(this::narrowTheLinkTo);

    send200KilobytesASecondFor(Duration.ofSeconds(20));

    assertAllAcknowledgedWithin(Duration.ofSeconds(1));
    assertThat(cluster.writerOf(TOPIC)).isNotEqualTo(writer);
  }

  @Test
  void theyStayIfOnlyOneLinkIsSlow() {
    narrowTheLinkTo(
        cluster.withDisk(
            cluster.describe(TOPIC).ranges().getFirst().placement().followers().getFirst()));

    send200KilobytesASecondFor(Duration.ofSeconds(10));

    assertAllAcknowledgedWithin(Duration.ofSeconds(1));
    assertThat(cluster.writerOf(TOPIC)).isEqualTo(writer);
  }

  /** Their writer is held up too, but a third slow broker would make slowness seem widespread. */
  @ParameterizedTest(name = "both hold the topic's vnode: {0}")
  @ValueSource(booleans = {false, true})
  void twoSlowDisksOfSevenAreDegradedThoughTheyFollowOneWriter(boolean bothHoldTheVnode) {
    SimCluster seven = new SimCluster(1, 7, StorageSettings.SMALL);
    String topic = createTopicWhoseFollowers(bothHoldTheVnode, seven);
    var followers = seven.describe(topic).ranges().getFirst().placement().followers();
    Producer feed = seven.client().producer();
    seven.publish(topic, "a1");
    Duration flush = Duration.ofMillis(1500);
    followers.forEach(disk -> seven.withDisk(disk).machine().drive().setUsualFlush(flush, flush));

    for (int i = 0; i < 600; i++) {
      sends.add(feed.send(topic, "a", "a2"));
      seven.runFor(Duration.ofMillis(50));
    }

    var described = seven.admin().describeTopic(topic);
    seven.runFor(Duration.ofSeconds(2));

    assertThat(described).as("the topic after 30 s").isCompleted();
    assertThat(described.join().ranges().getFirst().placement().replicas())
        .as("the topic after 30 s")
        .doesNotContainAnyElementsOf(followers);
  }

  @Test
  void aSlowLeaderMovesTheSegmentItselfIfItsSuccessorWouldNeedASlowDiskToo() {
    SimCluster seven = new SimCluster(2, 7, StorageSettings.SMALL);
    String topic = createTopicFollowedByItsLeaderAndAnotherVoter(seven);
    var followers = seven.describe(topic).ranges().getFirst().placement().followers();
    SimBroker leader = seven.leaderFor(topic);
    assertThat(followers).map(seven::withDisk).contains(leader);
    Producer feed = seven.client().producer();
    seven.publish(topic, "a1");
    Duration flush = Duration.ofMillis(1500);
    followers.forEach(disk -> seven.withDisk(disk).machine().drive().setUsualFlush(flush, flush));

    for (int i = 0; i < 600; i++) {
      sends.add(feed.send(topic, "a", "a2"));
      seven.runFor(Duration.ofMillis(50));
    }

    assertThat(sends).allMatch(send -> send.isDone() && !send.isCompletedExceptionally());
    assertThat(seven.leaderFor(topic)).isEqualTo(leader);
    assertThat(seven.describe(topic).ranges().getFirst().placement().replicas())
        .doesNotContainAnyElementsOf(followers);
  }

  /** The late answer has doubled the time for which it may be silent. */
  @Test
  void oneThatFreezesAfterALateAnswerIsStillReplacedWithinTwoSeconds() {
    send200KilobytesASecondFor(Duration.ofSeconds(4));
    cluster.pause(writer, Duration.ofMillis(400));
    send200KilobytesASecondFor(Duration.ofSeconds(1));
    assertThat(cluster.writerOf(TOPIC)).isEqualTo(writer);

    writer.machine().pause();
    sends.add(producer.send(TOPIC, "a", "last"));

    assertAllAcknowledgedWithin(Duration.ofSeconds(2));
  }

  private static String createTopicWhoseFollowers(boolean bothHoldTheVnode, SimCluster cluster) {
    return createTopicWhoseFollowers(bothHoldTheVnode, cluster, (topic, followers) -> true);
  }

  private static String createTopicWhoseFollowers(
      boolean bothHoldTheVnode, SimCluster cluster, BiPredicate<String, List<DiskId>> suits) {
    for (int i = 0; i < 1000; i++) {
      String topic = TOPIC + i;
      var followers = cluster.createTopic(topic).ranges().getFirst().placement().followers();
      ClusterMap map = cluster.await(cluster.admin().freshView()).map();
      var voters = map.ring().at(Ring.hashOf(topic)).replicaSet().disks();
      if (voters.containsAll(followers) == bothHoldTheVnode && suits.test(topic, followers)) {
        return topic;
      }
    }
    throw new AssertionError("No topic has such followers.");
  }

  private static String createTopicFollowedByItsLeaderAndAnotherVoter(SimCluster cluster) {
    return createTopicWhoseFollowers(
        true,
        cluster,
        (topic, followers) ->
            followers.stream().map(cluster::withDisk).anyMatch(cluster.leaderFor(topic)::equals));
  }

  private void narrowTheLinkTo(SimBroker other) {
    cluster.world().setSpeed(writer.machine(), other.machine(), 50_000);
  }

  private void send200KilobytesASecondFor(Duration duration) {
    for (int i = 0; i < duration.toMillis() / 50; i++) {
      sends.add(producer.send(TOPIC, "a", Incompressible.text(10_000 + sends.size())));
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  private void assertAllAcknowledgedWithin(Duration limit) {
    cluster.runFor(limit);
    assertThat(sends.stream().filter(send -> !send.isDone() || send.isCompletedExceptionally()))
        .isEmpty();
  }
}
