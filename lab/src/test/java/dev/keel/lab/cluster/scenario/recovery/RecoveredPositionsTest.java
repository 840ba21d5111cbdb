package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ReadRecord;
import dev.keel.client.Start;
import dev.keel.common.Cursor;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.segment.Segment;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Segments that leave no trace for a vnode's recovery have still given out cursors and ids. */
class RecoveredPositionsTest {
  private final DoomedVnode vnode = new DoomedVnode(2);
  private final SimCluster cluster = vnode.cluster;

  @BeforeEach
  void create() {
    cluster.createTopic(TOPIC);
  }

  @Test
  @Reaches(Mark.RECOVERY_FINDS_AN_UNKNOWN_SEGMENT)
  void aCursorFromAfterManyIdleFailoversSkipsNothing() {
    vnode.rollUntil(TOPIC, replicas -> Collections.disjoint(replicas, vnode.doomed));
    vnode.publish(TOPIC, "a1");
    for (int crashes = 0; crashes < 6; crashes++) {
      cluster.read(TOPIC, Start.LATEST);
      cluster.brokers().forEach(SimBroker::restart);
      cluster.runFor(Duration.ofSeconds(5));
    }
    Cursor saved = cluster.read(TOPIC, Start.LATEST).cursor();

    vnode.loseAll();
    vnode.recover();

    cluster.publish(TOPIC, "a2");
    assertThat(cluster.readValues(TOPIC, Start.from(saved))).containsExactly("a2");
  }

  @Test
  @Reaches(Mark.RECOVERY_FINDS_AN_UNKNOWN_SEGMENT)
  void norDoesOneFromAfterARecoveryThatLeftNoTrace() {
    List<String> topics = IntStream.range(0, 8).mapToObj(i -> vnode.inside("idle" + i)).toList();
    for (String topic : topics) {
      cluster.createTopic(topic);
      vnode.rollUntil(topic, replicas -> Collections.disjoint(replicas, vnode.doomed));
      vnode.publish(topic, "a1");
    }
    loseAllForAWhileAndRecover();
    List<Cursor> saved =
        topics.stream().map(topic -> cluster.read(topic, Start.LATEST).cursor()).toList();

    loseAllForAWhileAndRecover();

    for (int i = 0; i < topics.size(); i++) {
      cluster.publish(topics.get(i), "a2");
      assertThat(cluster.readValues(topics.get(i), Start.from(saved.get(i)))).containsExactly("a2");
    }
  }

  @Test
  @Reaches(Mark.RECOVERY_FINDS_AN_UNKNOWN_SEGMENT)
  void aFailedWritersTailTakesNoIdOfALostSegment() {
    SimBroker writer = failOverToTheVnodesReplicas();
    vnode.publish(TOPIC, "a2");
    ReadRecord gone = cluster.read(TOPIC, Start.EARLIEST).records().getLast();

    loseAllAndRecoverWith(writer);

    assertThat(cluster.read(TOPIC, Start.EARLIEST).records())
        .extracting(ReadRecord::id)
        .isNotEmpty()
        .doesNotContain(gone.id());
  }

  @ParameterizedTest(name = "past a lost record: {0}")
  @ValueSource(booleans = {false, true})
  @Reaches(Mark.RECOVERY_FINDS_AN_UNKNOWN_SEGMENT)
  void aCursorIsToldThatATailMayHaveComeBackBehindIt(boolean pastALostRecord) {
    SimBroker writer = failOverToTheVnodesReplicas();
    var running = new SkippingReader(cluster, TOPIC, Start.LATEST);
    if (pastALostRecord) {
      vnode.publish(TOPIC, "a2");
    }
    Cursor saved = cluster.read(TOPIC, Start.LATEST).cursor();

    loseAllAndRecoverWith(writer);
    cluster.publish(TOPIC, "a3");

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a tail", "a3");
    assertThat(running.eventsUpTo("a3")).endsWith("POSSIBLE_GAP", "a3");
    assertThat(new SkippingReader(cluster, TOPIC, Start.from(saved)).eventsUpTo("a3"))
        .containsExactly("POSSIBLE_GAP", "a3");
  }

  /** They return afterwards, so that the cluster can lose three again. */
  private void loseAllForAWhileAndRecover() {
    List<SimBroker> lost =
        cluster.await(cluster.admin().freshView()).map().replicasOf(vnode.id).stream()
            .map(cluster::withDisk)
            .toList();
    vnode.lose(lost);
    vnode.recover();
    lost.forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(30));
  }

  /** Gives the writer that has failed with a tail, and is off. */
  private SimBroker failOverToTheVnodesReplicas() {
    List<SimBroker> lost = vnode.replicas();
    SimBroker writer =
        vnode
            .rollUntil(
                TOPIC,
                replicas ->
                    !lost.contains(replicas.getFirst()) && lost.containsAll(replicas.subList(1, 3)))
            .getFirst();
    vnode.publish(TOPIC, "a1");
    Segment failed = cluster.describe(TOPIC).ranges().getFirst();
    RawClient raw = new RawClient(cluster);
    cluster.world().partition(List.of(writer.machine()), DoomedVnode.machinesOf(lost));
    var unused = raw.produce(writer, failed, 0, 1, "a tail");
    cluster.runFor(Duration.ofMillis(100));
    writer.machine().cutPower();
    cluster.world().heal();
    vnode.rollUntil(TOPIC, lost::containsAll);
    return writer;
  }

  private void loseAllAndRecoverWith(SimBroker writer) {
    List<SimBroker> lost = vnode.replicas();
    lost.forEach(broker -> broker.machine().cutPower());
    writer.start();
    vnode.awaitLost(lost);
    vnode.recover();
  }
}
