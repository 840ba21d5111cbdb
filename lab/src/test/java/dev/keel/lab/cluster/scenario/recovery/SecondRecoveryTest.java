package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.GivenUpHistory.TOPIC;
import static dev.keel.lab.cluster.scenario.recovery.GivenUpHistory.WHILE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.segment.TopicId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Brokers return with a history that a recovery has given up. Then the vnode is recovered again.
 */
@ParameterizedClass(name = "with a survivor: {0}; after their audit: {1}")
@CsvSource({"true, true", "true, false", "false, true", "false, false"})
class SecondRecoveryTest {
  private final GivenUpHistory history = new GivenUpHistory(3);
  private final SimCluster cluster = history.cluster;
  private final boolean survivor;
  private final boolean audited;

  SecondRecoveryTest(boolean survivor, boolean audited) {
    this.survivor = survivor;
    this.audited = audited;
  }

  @Test
  void aDeletionThatWasGivenUpDeletesNothing() {
    createTopic();

    recoverAfter(
        () -> {
          cluster.await(cluster.admin().deleteTopic(TOPIC));
          cluster.runFor(WHILE);
        },
        "a-live");

    assertThat(records()).containsExactly("a1", "a-live");
  }

  @Test
  void anExpiryThatWasGivenUpDeletesNothing() {
    createTopic();

    recoverAfter(
        () -> {
          cluster.await(
              cluster
                  .admin()
                  .alterTopic(TOPIC, old -> old.withRetention(TopicSettings.UNLIMITED, 4096)));
          publishUnderFourLeaders("a" + Incompressible.text(8000));
          cluster.runFor(Duration.ofSeconds(30));
          assertThat(records()).doesNotContain("a1");
        },
        "a-live");

    assertThat(records()).containsExactly("a1", "a-live");
  }

  @ParameterizedTest(name = "later records: {0}")
  @ValueSource(ints = {0, 1})
  void aRetentionThatWasGivenUpStaysSo(int later) {
    createTopic();

    recoverAfter(
        () ->
            cluster.await(cluster.admin().alterTopic(TOPIC, old -> old.withRetention(0, 100_000))),
        live(later));

    assertThat(cluster.describe(TOPIC).settings()).isEqualTo(TopicSettings.DEFAULT);
  }

  @ParameterizedTest(name = "later records: {0}")
  @ValueSource(ints = {0, 1})
  void segmentsThatWereGivenUpStayOrphanedTails(int later) {
    createTopic();

    recoverAfter(() -> publishUnderFourLeaders("a-given-up"), live(later));

    assertThat(records()).startsWith("a1").hasSize(1 + later).doesNotContain("a-given-up");
    assertThat(history.orphanedRecords()).hasSize(4).containsOnly("a-given-up");
  }

  @Test
  void aTopicThatWasGivenUpStaysAnOrphanedTail() {
    recoverWith(history.takeBack(this::createNamesake));

    assertThat(cluster.await(cluster.admin().listTopics())).doesNotContain(TOPIC);
    assertThat(history.orphanedRecords()).containsExactly("a-given-up");
  }

  @Test
  void aTopicThatWasGivenUpDisplacesNoNamesake() {
    List<SimBroker> witnesses = history.takeBack(this::createNamesake);
    TopicId live = cluster.createTopic(TOPIC).id();

    recoverWith(witnesses, "a-live");

    assertThat(cluster.describe(TOPIC).id()).isEqualTo(live);
    assertThat(records()).containsExactly("a-live");
    assertThat(history.orphanedRecords()).containsExactly("a-given-up");
  }

  private static String[] live(int count) {
    return Collections.nCopies(count, "a-live").toArray(String[]::new);
  }

  private void createTopic() {
    history.createTopic();
    cluster.publish(TOPIC, "a1");
  }

  private void createNamesake() {
    cluster.createTopic("raises-the-layout-version");
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a-given-up");
  }

  private void publishUnderFourLeaders(String value) {
    for (int leaders = 0; leaders < 4; leaders++) {
      cluster.leaderFor(TOPIC).restart();
      cluster.runFor(WHILE);
      history.roll();
      cluster.publish(TOPIC, value);
    }
  }

  private void recoverAfter(Runnable givenUp, String... later) {
    recoverWith(history.takeBack(givenUp), later);
  }

  /** The vnode first moves to new brokers, so that its loss costs no record. */
  private void recoverWith(List<SimBroker> witnesses, String... later) {
    cluster.publish(TOPIC, later);
    List<SimBroker> holders = history.replicas();
    IntStream.range(0, 5).forEach(added -> cluster.addBroker());
    if (audited) {
      history.bringBackWitnesses();
    }
    int doublings = 0;
    do {
      assertThat(++doublings)
          .as("doublings to move %s off %s and %s", history.replicas(), holders, witnesses)
          .isLessThan(8);
      cluster.await(cluster.admin().splitAllVnodes());
      if (doublings == 6) {
        // Balancing may leave the vnode on a witness for good. A drain moves copies too, so it
        // comes last.
        history.replicas().stream()
            .filter(witnesses::contains)
            .forEach(witness -> cluster.await(cluster.admin().drains().drain(witness.toString())));
      }
      cluster.runFor(Duration.ofSeconds(30));
    } while (history.replicas().containsAll(holders)
        || !Collections.disjoint(history.replicas(), witnesses));
    history.replicas().stream().limit(survivor ? 2 : 3).forEach(lost -> lost.machine().kill());
    if (!audited) {
      witnesses.forEach(SimBroker::start);
    }
    history.recover();
    cluster.runFor(Duration.ofMinutes(1));
  }

  private List<String> records() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}
