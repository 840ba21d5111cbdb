package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.common.TopicSettings.UNLIMITED;
import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.keys.KeyRange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovered vnode keeps what the lost one would have kept. */
class RetentionAfterRecoveryTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final String PADDING = Incompressible.text(1000);

  private final DoomedVnode vnode = new DoomedVnode(1);
  private final SimCluster cluster = vnode.cluster;

  @ParameterizedTest(name = "with a survivor: {0}")
  @ValueSource(booleans = {false, true})
  void aLongerRetentionOutlivesTheEmptySegmentThatHeardOfIt(boolean survivor) {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withRetention(MINUTE.toMillis(), UNLIMITED));
    vnode.publish(TOPIC, "a1");
    vnode.roll(TOPIC);
    vnode.leaveSurvivorBehind();
    cluster.await(
        cluster.admin().alterTopic(TOPIC, old -> old.withRetention(UNLIMITED, UNLIMITED)));
    vnode.roll(TOPIC);
    cluster.runFor(Duration.ofSeconds(3));

    loseAndRecover(survivor);

    cluster.runFor(MINUTE.plusSeconds(10));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }

  @ParameterizedTest(name = "with a survivor: {0}")
  @ValueSource(booleans = {false, true})
  void aQuietRangesNewRecordOutlivesABusyRangesOldOnes(boolean survivor) {
    cluster.createTopic(
        TOPIC, TopicSettings.DEFAULT.withMinRanges(2).withRetention(UNLIMITED, 10_000));
    String quiet = keyIn(KeyRange.cut(2).getFirst());
    String busy = keyIn(KeyRange.cut(2).getLast());
    vnode.leaveSurvivorBehind();
    publishKilobytes(busy, 30);
    cluster.await(cluster.client().producer().send(TOPIC, quiet, "newest"));

    loseAndRecover(survivor);

    publishKilobytes(busy, 7);
    assertThat(firstWords()).contains("newest");
    publishKilobytes(busy, 20);
    assertThat(firstWords()).doesNotContain("newest");
  }

  @ParameterizedTest(name = "with a survivor: {0}, which has the seal: {1}")
  @CsvSource({"false, false", "true, false", "true, true"})
  void aTrimmedSegmentIsReadFromItsNewStartAndHidesNoGap(boolean survivor, boolean hasTheSeal) {
    cluster.createTopic(TOPIC);
    vnode.rollUntil(TOPIC, on -> !vnode.replicas().containsAll(on));
    publishKilobytes("a", 5);
    var early = cluster.read(TOPIC, Start.EARLIEST).cursor();
    publishKilobytes("a", 45);
    if (hasTheSeal) {
      vnode.roll(TOPIC);
    }
    vnode.leaveSurvivorBehind();
    cluster.await(cluster.admin().alterTopic(TOPIC, old -> old.withRetention(UNLIMITED, 10_000)));
    cluster.runFor(Duration.ofSeconds(4));
    List<String> kept = firstWords();

    loseAndRecover(survivor);

    assertThat(firstWords()).hasSize(10).isEqualTo(kept);
    assertThatThrownBy(
            () ->
                cluster.await(
                    cluster.await(cluster.client().read(TOPIC, Start.from(early))).poll(1, MINUTE)))
        .hasMessageContaining("Retention has deleted");
  }

  @Test
  void aFailedWritersTailDoesNotCountAsKept() {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withRetention(UNLIMITED, 10_000));
    vnode.publish(TOPIC, "a1");
    SimBroker writer =
        vnode
            .rollUntil(
                TOPIC,
                on ->
                    vnode.replicas().containsAll(on.subList(1, 3))
                        && !vnode.replicas().contains(on.getFirst()))
            .getFirst();
    vnode.publish(TOPIC, "a2");
    cluster.world().partition(List.of(writer.machine()), DoomedVnode.machinesOf(vnode.replicas()));
    var hasty = ProducerOptions.DEFAULT.withTimeout(Duration.ofMillis(100));
    var unused =
        cluster.client().producer(hasty).send(TOPIC, "a", "tail " + Incompressible.text(20_000));
    cluster.runFor(Duration.ofMillis(200));
    writer.machine().cutPower();
    vnode.rollUntil(TOPIC, on -> !vnode.replicas().containsAll(on));
    vnode.publish(TOPIC, "a3");
    writer.start();

    loseAndRecover(false);

    cluster.runFor(Duration.ofSeconds(5));
    assertThat(firstWords()).containsExactly("a1", "a2", "a3");
  }

  private void loseAndRecover(boolean survivor) {
    vnode.lose(survivor ? vnode.doomed : vnode.replicas());
    vnode.recover();
    cluster.await(vnode.recoveries().resumeRetention(cluster.describe(TOPIC)));
  }

  private void publishKilobytes(String key, int count) {
    var producer = cluster.client().producer();
    for (int i = 0; i < count; i++) {
      cluster.await(producer.send(TOPIC, key, "filler " + PADDING));
    }
    cluster.runFor(Duration.ofSeconds(3));
  }

  private List<String> firstWords() {
    return cluster.readValues(TOPIC, Start.EARLIEST).stream()
        .map(value -> value.split(" ", 2)[0])
        .toList();
  }

  private static String keyIn(KeyRange range) {
    return DoomedVnode.name("key", key -> range.contains(KeyRange.hash(Bytes.utf8(key))));
  }
}
