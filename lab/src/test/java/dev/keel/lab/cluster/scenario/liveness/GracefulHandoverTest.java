package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stopping or degraded broker hands its work over before any client has to wait. */
class GracefulHandoverTest {
  private static final List<String> TOPICS =
      IntStream.range(0, 12).mapToObj(i -> "topic-" + i).toList();

  private final SimCluster cluster = new SimCluster(1, 4, StorageSettings.DEFAULT);
  private final List<KeyedLoad> feeds = new ArrayList<>();

  @BeforeEach
  void startTraffic() {
    for (String topic : TOPICS) {
      cluster.createTopic(topic);
      feeds.add(new KeyedLoad(cluster, topic, 1, 4).at(20));
    }
    cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void aBrokerThatIsAskedToStopLeavesNothingBehindIt() {
    SimBroker leaving = cluster.leaderFor("topic-0");
    assertThat(writers()).contains(leaving);

    leaving.stop();
    cluster.runUntil(() -> !leaving.machine().isRunning());
    // From here on its peers hear nothing, so any work that it still had would stall.
    leaving.machine().cutPower();

    assertThat(writers()).doesNotContain(leaving);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(feeds).allMatch(feed -> feed.longestWait().toMillis() < 200);
    feeds.forEach(KeyedLoad::audit);
  }

  @Test
  void brokersThatAreAllAskedToStopDoNotWaitForEachOther() {
    cluster.brokers().forEach(SimBroker::stop);

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.brokers()).noneMatch(broker -> broker.machine().isRunning());
    cluster.brokers().forEach(SimBroker::start);
    feeds.forEach(KeyedLoad::audit);
  }

  @Test
  void aBrokerThatComesBackGetsItsShareOfTheWritingAgain() {
    SimBroker returning = cluster.writerOf("topic-0");
    IntStream.range(0, 60).forEach(i -> cluster.createTopic("idle-" + i));
    returning.stop();
    cluster.runUntil(() -> !returning.machine().isRunning());

    returning.start();
    cluster.runFor(Duration.ofSeconds(60));

    List<SimBroker> all = new ArrayList<>(writers());
    IntStream.range(0, 60).forEach(i -> all.add(cluster.writerOf("idle-" + i)));
    assertThat(Collections.frequency(all, returning)).isBetween(72 / 8, 72 / 3);
    feeds.forEach(KeyedLoad::audit);
  }

  @Test
  void aBrokerWithASlowDiskLosesItsWorkUntilItIsWell() {
    SimBroker slow = cluster.writerOf("topic-0");

    slow.machine().drive().slowFlushesBy(Duration.ofMillis(300));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(writers()).doesNotContain(slow);
    assertThat(leaders()).doesNotContain(slow);

    slow.machine().drive().slowFlushesBy(Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(25));

    assertThat(leaders()).contains(slow);
    feeds.forEach(KeyedLoad::audit);
  }

  @Test
  void aBrokerThatStuttersTooBrieflyToBeSuspectedLosesItsWork() {
    SimBroker stuttering = cluster.writerOf("topic-0");

    for (int i = 0; i < 16; i++) {
      cluster.pause(stuttering, Duration.ofMillis(400));
      cluster.runFor(Duration.ofMillis(500));
    }

    assertThat(writers()).doesNotContain(stuttering);
    assertThat(leaders()).doesNotContain(stuttering);
    feeds.forEach(KeyedLoad::audit);
  }

  @Test
  void onePauseDoesNotMakeABrokerDegraded() {
    SimBroker paused = cluster.writerOf("topic-0");

    cluster.pause(paused, Duration.ofSeconds(8));
    cluster.runFor(Duration.ofSeconds(9));

    assertThat(cluster.await(cluster.admin().view()).liveness().values())
        .allMatch(seen -> seen.condition().equals(BrokerCondition.HEALTHY));
  }

  @Test
  void whenEveryDiskIsSlowNothingMoves() {
    List<SimBroker> before = writers();

    cluster
        .brokers()
        .forEach(broker -> broker.machine().drive().slowFlushesBy(Duration.ofMillis(120)));
    cluster.runFor(Duration.ofSeconds(5));
    List<SimBroker> after = writers();
    cluster.brokers().getFirst().machine().drive().slowFlushesBy(Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(after).containsAll(before);
    assertThat(writers()).isEqualTo(after);
  }

  private List<SimBroker> writers() {
    return TOPICS.stream().map(cluster::writerOf).toList();
  }

  private List<SimBroker> leaders() {
    return cluster.awaitStatus(ClusterStatus::isServing).vnodes().stream()
        .map(vnode -> cluster.withDisk(vnode.leader().leader()))
        .toList();
  }
}
