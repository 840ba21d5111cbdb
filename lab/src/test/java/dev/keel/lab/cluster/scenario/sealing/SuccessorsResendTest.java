package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.disks.LateRollback;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A named producer dies with a record in flight, which an orphaned tail then holds. */
class SuccessorsResendTest {
  private static final String TOPIC = "arrivals";
  private static final Duration WHILE = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(3, 3, StorageSettings.DEFAULT);
  private final OrphanedTail tail = orphanARecordInFlight();
  private final Producer successor =
      cluster.newClient().keel().producer(ProducerOptions.DEFAULT.named("feed", 1));

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void itIsStoredOnceThoughTheSuccessorComesHoursLater(int hours) {
    cluster.brokers().forEach(broker -> broker.machine().clock().skip(Duration.ofHours(hours)));
    cluster.runFor(WHILE);
    IntStream.range(0, 4).forEach(i -> cluster.publish(TOPIC, "a" + " ".repeat(400_000)));
    cluster.await(successor.send(TOPIC, "a", "a-resent"));

    republish();

    assertStoredOnce();
  }

  /** The first run is the control. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orAfterTheCommand(boolean after) {
    if (after) {
      republish();
      assertResendIsUnknown(successor);
    } else {
      cluster.await(successor.send(TOPIC, "a", "a-resent"));
      republish();
    }

    assertStoredOnce();
    Producer next = cluster.client().producer(ProducerOptions.DEFAULT.named("feed", 2));
    assertThat(cluster.await(next.send(TOPIC, "a", "new")).id()).isPresent();
  }

  /** It has its claim and its writer, so only a seal makes it ask the vnode. */
  @Test
  void orByASuccessorThatBeganBeforeTheCommand() {
    Producer early = cluster.client().producer(ProducerOptions.DEFAULT.named("feed", 0));
    cluster.await(early.send(TOPIC, "a", "a0"));

    republish();

    assertResendIsUnknown(early);
    assertStoredOnce();
  }

  /** The first run is the control, in which the numbers of the resend's batch have no gap. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orInOneBatchWithNewRecords(boolean writesAnotherRange) {
    cluster.await(cluster.admin().split(TOPIC, Bytes.EMPTY));
    String elsewhere =
        IntStream.range(0, 100)
            .mapToObj(i -> "key-" + i)
            .filter(key -> isInLowerHalf(key) != isInLowerHalf("a"))
            .findFirst()
            .orElseThrow();
    List.of(
            successor.send(TOPIC, "a", "a-resent"),
            successor.send(TOPIC, writesAnotherRange ? elsewhere : "a", "new"),
            successor.send(TOPIC, "a", "newer"))
        .forEach(cluster::await);

    republish();

    assertStoredOnce();
  }

  @Test
  void theSearchIsRefusedOnceRetentionHasDeletedTheResend() {
    cluster.await(successor.send(TOPIC, "a", "a-resent"));
    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, old -> old.withRetention(1_000, TopicSettings.UNLIMITED)));
    cluster.runFor(Duration.ofMinutes(2));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEmpty();

    assertThat(cluster.awaitFailure(cluster.admin().findResent(tail, false)).message())
        .contains("--accept-duplicates");
    assertThat(cluster.await(cluster.admin().findResent(tail, true))).isEmpty();
  }

  private OrphanedTail orphanARecordInFlight() {
    cluster.createTopic(TOPIC);
    SimClient host = cluster.newClient();
    Producer feed = host.keel().producer(ProducerOptions.DEFAULT.named("feed", 0));
    cluster.await(feed.send(TOPIC, "a", "a0"));
    SimBroker writer = cluster.writerOf(TOPIC);
    SimBroker restored = cluster.othersThan(writer).getFirst();
    new LateRollback(cluster, writer)
        .lose(
            () -> {
              cluster.publish(TOPIC, "a1");
              restored.machine().pause();
              var unused = feed.send(TOPIC, "a", "a-resent");
              cluster.runFor(Duration.ofMillis(100));
              host.machine().kill();
            });
    cluster.publish(TOPIC, "a2");
    writer.start();
    cluster.runFor(Duration.ofSeconds(30));
    OrphanedTail listed =
        cluster.awaitStatus(status -> !status.orphanedTails().isEmpty()).orphanedTails().getFirst();
    assertThat(valuesOf(listed)).containsExactly("a1", "a-resent");
    return listed;
  }

  /** As the command does. */
  private void republish() {
    Set<Long> resent = cluster.await(cluster.admin().findResent(tail, false));
    List<String> values = valuesOf(tail);
    IntStream.range(0, values.size())
        .filter(i -> !resent.contains(tail.from() + i))
        .forEach(i -> cluster.publish(TOPIC, values.get(i)));
    cluster.await(cluster.admin().discardOrphans(tail));
  }

  private List<String> valuesOf(OrphanedTail listed) {
    return SimCluster.valuesOf(cluster.await(cluster.admin().readOrphans(listed, listed.from())));
  }

  private void assertResendIsUnknown(Producer producer) {
    assertThat(cluster.awaitFailure(producer.send(TOPIC, "a", "a-resent")).outcome())
        .isEqualTo(Outcome.UNKNOWN);
  }

  private void assertStoredOnce() {
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST).stream().filter("a-resent"::equals))
        .as("the copies")
        .hasSize(1);
  }

  private static boolean isInLowerHalf(String key) {
    return KeyRange.ALL.halves().getFirst().contains(KeyRange.hash(Bytes.utf8(key)));
  }
}
