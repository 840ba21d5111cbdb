package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Page;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vnode is recovered from a survivor that lacks what the two lost replicas had committed. */
class StaleSurvivorTest {
  private static final Duration WAIT = Duration.ofSeconds(10);

  private final DoomedVnode vnode = new DoomedVnode(1);
  private final SimCluster cluster = vnode.cluster;

  @BeforeEach
  void publishOne() {
    cluster.createTopic(TOPIC);
    vnode.publish(TOPIC, "a1");
  }

  @Test
  @Reaches(Mark.RECOVERY_FINDS_AN_UNKNOWN_SEGMENT)
  void rollsAreFoundAndNoIdOrNumberIsUsedAgain() {
    vnode.leaveSurvivorBehind();
    vnode.roll(TOPIC);
    vnode.publish(TOPIC, "a2");
    vnode.roll(TOPIC);
    vnode.publish(TOPIC, "a3");
    vnode.roll(TOPIC);
    Page before = cluster.read(TOPIC, Start.EARLIEST);
    TopicDescription described = cluster.describe(TOPIC);

    loseAndRecover();

    assertThat(cluster.read(TOPIC, Start.EARLIEST).records()).isEqualTo(before.records());
    cluster.publish(TOPIC, "a4");
    assertThat(cluster.readValues(TOPIC, Start.from(before.cursor()))).containsExactly("a4");
    assertThat(cluster.describe(TOPIC).ranges().getFirst().id())
        .isGreaterThan(described.ranges().getFirst().id());
    assertThat(vnode.awaitRepair().orphanedTails()).isEmpty();
  }

  @Test
  @Reaches(Mark.RECOVERY_FINDS_AN_UNKNOWN_SEGMENT)
  void splitsAndMergesAreFound() {
    KeyedLoad load = KeyedLoad.trickle(cluster, vnode.inside("feeds")).at(0);
    String topic = cluster.createTopic(vnode.inside("feeds")).name().value();
    load.at(100);
    vnode.leaveSurvivorBehind();
    for (String key : List.of("a", "b", "c")) {
      cluster.await(cluster.admin().split(topic, Bytes.utf8(key)));
      cluster.runFor(Duration.ofMillis(500));
    }
    cluster.await(cluster.admin().merge(topic, Bytes.utf8("c")));
    cluster.runFor(Duration.ofSeconds(1));
    load.stop();
    TopicDescription before = cluster.describe(topic);

    loseAndRecover();

    assertThat(cluster.describe(topic).ranges()).hasSameSizeAs(before.ranges());
    assertThat(cluster.describe(topic).layoutVersion()).isGreaterThan(before.layoutVersion());
    load.at(100);
    cluster.runFor(Duration.ofSeconds(1));
    load.audit();
  }

  @Test
  @Reaches(Mark.RECOVERY_FINDS_AN_UNKNOWN_SEGMENT)
  void aNewTopicIsFoundWithItsSettings() {
    String topic = vnode.inside("new");
    vnode.leaveSurvivorBehind();
    TopicDescription made = cluster.createTopic(topic, TopicSettings.DEFAULT.withMinRanges(4));
    vnode.publish(topic, "a1", "a2");

    loseAndRecover();

    assertThat(cluster.describe(topic).id()).isEqualTo(made.id());
    assertThat(cluster.describe(topic).settings()).isEqualTo(made.settings());
    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1", "a2");
  }

  @Test
  void aLongerRetentionIsFound() {
    alterRetention(Duration.ofMinutes(1));
    vnode.leaveSurvivorBehind();
    vnode.roll(TOPIC);
    vnode.publish(TOPIC, "a2");
    alterRetention(Duration.ofDays(1));

    loseAndRecover();

    cluster.runFor(Duration.ofMinutes(2));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2");
  }

  @ParameterizedTest(name = "idle since: {0}")
  @ValueSource(booleans = {false, true})
  void whatRetentionHadDeletedIsExpiredAndNoGap(boolean idle) {
    vnode.roll(TOPIC);
    Cursor early =
        cluster
            .await(cluster.await(cluster.client().read(TOPIC, Start.EARLIEST)).poll(1, WAIT))
            .cursor();
    vnode.leaveSurvivorBehind();
    vnode.publish(TOPIC, "a2");
    alterRetention(Duration.ofSeconds(1));
    cluster.runFor(Duration.ofSeconds(8));
    if (!idle) {
      alterRetention(Duration.ZERO);
      vnode.publish(TOPIC, "a3");
    }

    loseAndRecover();

    if (idle) {
      alterRetention(Duration.ZERO);
      vnode.publish(TOPIC, "a3");
    }

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a3");
    assertThat(
            catchThrowableOfType(KeelException.class, () -> cluster.read(TOPIC, Start.from(early)))
                .code())
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    vnode.awaitRepair();
  }

  @ParameterizedTest(name = "made again: {0}")
  @ValueSource(booleans = {false, true})
  void aDeletedTopicStaysDeleted(boolean madeAgain) {
    vnode.leaveSurvivorBehind();
    cluster.await(cluster.admin().deleteTopic(TOPIC));
    if (madeAgain) {
      cluster.createTopic(TOPIC);
      vnode.publish(TOPIC, "b1");
    }
    cluster.runFor(Duration.ofSeconds(2));

    loseAndRecover();

    if (madeAgain) {
      assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("b1");
    } else {
      assertThat(cluster.await(cluster.admin().listTopics())).isEmpty();
    }
  }

  @Test
  void aLostCommitMeansARedeliveryUnderALaterToken() {
    String group = vnode.inside("billing");
    GroupConsumer old = join(group);
    cluster.await(old.commit(cluster.await(old.poll(1, WAIT)).cursor()));
    vnode.leaveSurvivorBehind();
    vnode.publish(TOPIC, "a2");
    cluster.await(old.commit(cluster.await(old.poll(1, WAIT)).cursor()));
    cluster.await(old.leave());
    cluster.await(join(group).leave());
    FencingToken before = tokenOf(group);

    loseAndRecover();

    assertThat(SimCluster.valuesOf(cluster.await(join(group).poll(9, WAIT)).records()))
        .containsExactly("a2");
    assertThat(tokenOf(group).term().value()).isGreaterThan(before.term().value());
    assertThat(tokenOf(group).generation().value()).isGreaterThan(before.generation().value());
  }

  @ParameterizedTest(name = "the survivor knows the name: {0}")
  @ValueSource(booleans = {true, false})
  @Reaches(Mark.RECOVERY_FINDS_AN_UNKNOWN_SEGMENT)
  void aNamedProducersResendIsNotStoredTwice(boolean known) {
    if (!known) {
      vnode.leaveSurvivorBehind();
    }
    cluster.await(named(0).send(TOPIC, "a", "a2"));
    if (known) {
      vnode.leaveSurvivorBehind();
    }
    cluster.await(named(1).send(TOPIC, "a", "a3"));
    vnode.roll(TOPIC);
    cluster.runFor(Duration.ofSeconds(3));

    loseAndRecover();

    assertThat(cluster.awaitFailure(named(1).send(TOPIC, "a", "a3")).outcome())
        .isEqualTo(Outcome.UNKNOWN);
    cluster.await(named(2).send(TOPIC, "a", "a4"));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3", "a4");
  }

  @Test
  void norIsOneInAnActiveSegment() {
    vnode.leaveSurvivorBehind();
    cluster.await(named(0).send(TOPIC, "a", "a2"));

    loseAndRecover();

    assertThat(cluster.awaitFailure(named(0).send(TOPIC, "a", "a2")).outcome())
        .isEqualTo(Outcome.UNKNOWN);
    cluster.await(named(1).send(TOPIC, "a", "a3"));
    cluster.await(named(1).send(TOPIC, "a", "a3"));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }

  @ParameterizedTest(name = "complete: {0}")
  @ValueSource(booleans = {false, true})
  void bothHalvesOfASplitOfTheVnodeAreRebuilt(boolean complete) {
    List<String> topics = IntStream.range(0, 6).mapToObj(i -> vnode.inside("t" + i)).toList();
    topics.forEach(cluster::createTopic);
    topics.forEach(topic -> vnode.publish(topic, "a1"));
    Ring ring = cluster.await(cluster.admin().freshView()).map().ring();
    if (complete) {
      vnode.leaveSurvivorBehind();
      cluster.await(cluster.admin().splitVnode(ring, vnode.id));
    } else {
      vnode.doomed.forEach(broker -> broker.machine().pause());
      var unused = cluster.admin().splitVnode(ring, vnode.id);
      cluster.awaitAnswer(
          cluster.admin()::freshView, view -> view.map().ring().isSplitting(vnode.id));
    }

    loseAndRecover();

    assertThat(cluster.await(cluster.admin().listTopics()))
        .hasSize(topics.size() + 1)
        .containsAll(topics);
    topics.forEach(topic -> cluster.publish(topic, "a2"));
    assertThat(topics)
        .allSatisfy(
            topic ->
                assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1", "a2"));
    vnode.awaitRepair();
  }

  @Test
  void aRecoveredVnodeCanBeSplitAndRecoveredAgain() {
    loseAndRecover();
    vnode.publish(TOPIC, "a2");
    vnode.awaitRepair();
    cluster.await(cluster.admin().splitAllVnodes());
    vnode.publish(TOPIC, "a3");
    vnode.awaitRepair();

    ClusterMap map = cluster.await(cluster.admin().freshView()).map();
    vnode.lose(
        map.replicasOf(map.ring().ownerOf(TOPIC)).stream()
            .limit(2)
            .map(cluster::withDisk)
            .toList());
    vnode.recover();

    cluster.publish(TOPIC, "a4");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3", "a4");
  }

  private void loseAndRecover() {
    vnode.loseMajority();
    vnode.recover();
  }

  private void alterRetention(Duration retention) {
    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, settings -> settings.withRetention(retention.toMillis(), 0)));
  }

  private Producer named(long first) {
    return cluster.client().producer(ProducerOptions.DEFAULT.named("feed", first));
  }

  private GroupConsumer join(String group) {
    return cluster.await(cluster.client().join(group, List.of(TOPIC), Start.EARLIEST));
  }

  private FencingToken tokenOf(String group) {
    return cluster.await(cluster.admin().describeGroup(group)).description().token();
  }
}
