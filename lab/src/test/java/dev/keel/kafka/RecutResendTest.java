package dev.keel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimClient;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer that resends its records under the same numbers but in other batches, as Sarama. */
class RecutResendTest extends IdempotentProducerScenario {
  @ParameterizedTest
  @ValueSource(strings = {"a b,c d,e", "a,b c d e", "a b c d e", "a b c,d,e"})
  void eachRecordIsStoredOnce(String cuts) {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(4));
    answer(connect(), 0, 0, "a", "b", "c", "d");

    int sequence = 0;
    for (String batch : cuts.split(",", -1)) {
      String[] keys = batch.split(" ", -1);
      assertThat(answer(connect(), 0, sequence, keys)).isEqualTo(Errors.NONE);
      assertThat(answer(connect(), 0, sequence, keys)).as("once more").isEqualTo(Errors.NONE);
      sequence += keys.length;
    }

    assertThat(stored()).containsExactlyInAnyOrder("a", "b", "c", "d", "e");
  }

  /** The first attempt's listener stalls at each step of its way in turn. */
  @Test
  void thoughTheFirstAttemptIsStoredLate() {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(4));
    SimClient slow = cluster.newClient();
    for (int i = 0; i < 30; i++) {
      var late =
          send(connect(SimListener.ADDRESS, slow.keel()), 0, 4 * i, "a" + i, "b" + i, "c" + i);
      cluster.runFor(Duration.ofNanos(300_000L * i));
      slow.machine().pause();
      assertThat(answer(connect(), 0, 4 * i, "a" + i)).isEqualTo(Errors.NONE);
      slow.machine().resume();
      assertThat(answer(connect(), 0, 4 * i + 1, "b" + i, "c" + i, "d" + i)).isEqualTo(Errors.NONE);
      cluster.await(late);
    }

    assertThat(stored()).hasSize(120).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"0, a x", "0, a b x d", "1, b x", "2, x d"})
  void aBatchThatAgreesOnlyInPartIsNotAcknowledged(int sequence, String keys) {
    cluster.createTopic(TOPIC);
    answer(connect(), 0, 0, "a", "b", "c");

    assertThat(answer(connect(), 0, sequence, keys.split(" ", -1))).isNotEqualTo(Errors.NONE);
    assertThat(stored()).containsExactly("a", "b", "c");
  }

  /** It uses up numbers for records that it fails by itself, and never begins a new epoch. */
  @Test
  void itGoesOnBeyondNumbersThatItNeverSent() {
    cluster.createTopic(TOPIC);
    answer(connect(), 0, 0, "a");

    int sequence = 10;
    while (sequence < 30 && answer(connect(), 0, sequence++, "b") != Errors.NONE) {
      cluster.runFor(Duration.ofSeconds(5));
    }

    assertThat(answer(connect(), 0, 1, "late")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(stored()).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void butAGapThatWasFilledDoesNotCountTowardsTheNext() {
    cluster.createTopic(TOPIC);
    ProduceResponder old = connect();
    answer(old, 0, 0, "a");
    IntStream.range(2, 7).forEach(sequence -> answer(connect(), 0, sequence, "early"));
    IntStream.range(1, 7).forEach(sequence -> answer(old, 0, sequence, "b"));
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(answer(connect(), 0, 8, "d")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(answer(old, 0, 7, "c")).isEqualTo(Errors.NONE);
  }

  /** Only the first record of such an old batch can be compared. */
  @Test
  void aPieceThatCannotBeComparedFailsAndIsNeverStoredAgain() {
    cluster.createTopic(TOPIC);
    answer(connect(), 0, 0, "a", "b", "c");
    answer(connect(), 0, 3, "d");
    answer(connect(), 0, 4, "e");

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(answer(connect(), 0, 0, "a", "b")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
      cluster.runFor(Duration.ofSeconds(11));
    }
    assertThat(stored()).doesNotHaveDuplicates();
  }
}
