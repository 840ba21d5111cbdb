package dev.keel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.scenario.disks.Backup;
import dev.keel.protocol.cluster.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer that numbers each attempt afresh and never begins a new epoch, as KafkaJS. */
class ReusedNumbersTest extends IdempotentProducerScenario {
  private static final Address FORMER_LEADER = new Address("broker-1", 9092);

  /** KafkaJS takes back the numbers of a request that has failed, and gives them to the next. */
  @ParameterizedTest
  @ValueSource(strings = {"x", "x y", "x y z"})
  void otherRecordsUnderUsedNumbersAreNotAcknowledged(String others) {
    cluster.createTopic(TOPIC);
    cluster.await(sendTimestamped(connect(), 0, 0, 10, "a", "b"));
    String[] keys = others.split(" ");
    ProduceResponder connection = connect();

    assertThat(answer(connection, 0, 0, keys).exception()).isInstanceOf(RetriableException.class);
    assertThat(answer(connect(), 0, 1, keys)).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(cluster.await(sendTimestamped(connection, 0, 0, 20, "a", "b")))
        .as("the resend, with new timestamps")
        .isEqualTo(Errors.NONE);
    assertThat(answer(connection, 0, 2, keys)).isEqualTo(Errors.NONE);
    assertThat(stored()).containsExactlyInAnyOrder(("a b " + others).split(" "));
  }

  @Test
  void norUnderNumbersThatAreTooOldToCompare() {
    cluster.createTopic(TOPIC);
    ProduceResponder connection = connect();
    IntStream.range(0, 6).forEach(sequence -> answer(connection, 0, sequence, "a"));

    assertThat(answer(connect(), 0, 0, "b")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  /** KafkaJS gives a batch up when its retries run out. If it has not, the batch comes again. */
  @Test
  void theNumbersOfABatchThatIsGivenUpGoToTheNext() {
    cluster.createTopic(TOPIC);
    answer(connect(), 0, 0, "a", "b");

    insistOn(0, "c");
    assertThat(answer(connect(), 0, 0, "c")).isEqualTo(Errors.NONE);
    assertThat(answer(connect(), 0, 0, "c")).as("a resend").isEqualTo(Errors.NONE);
    assertThat(answer(connect(), 0, 1, "a", "b")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(answer(connect(), 0, 1, "d")).isEqualTo(Errors.NONE);

    assertThat(stored()).containsExactlyInAnyOrder("a", "b", "c", "d");
  }

  /** The batch's listener stalls at each step of its way in turn. */
  @Test
  void andThatBatchCannotTakeThemBack() {
    cluster.createTopic(TOPIC);
    SimClient slow = cluster.newClient();
    for (int number = 0; number < 30; number++) {
      var late = send(connect(SimListener.ADDRESS, slow.keel()), 0, number, "late" + number);
      cluster.runFor(Duration.ofNanos(300_000L * number));
      slow.machine().pause();
      cluster.runFor(Duration.ofSeconds(1));
      insistOn(number, "next" + number);
      slow.machine().resume();
      cluster.await(late);

      assertThat(answer(connect(), 0, number, "next" + number)).isEqualTo(Errors.NONE);
      assertThat(stored()).containsOnlyOnce("next" + number);
    }
  }

  /** The producer was only pausing between attempts. In the control it hears the refusal. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 100})
  void norIsItStoredTwiceIfItsRefusalIsLost(int resends) {
    cluster.createTopic(TOPIC);
    answer(connect(), 0, 0, "a");
    insistOn(0, "b");
    assertThat(answer(connect(), 0, 0, "b")).isEqualTo(Errors.NONE);

    IntStream.range(0, resends).forEach(resend -> answer(connect(), 0, 1, "a"));

    assertThat(stored()).as("the stored records").containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void lateRequestsDoNotStopAProducerThatHasGoneOn() {
    cluster.createTopic(TOPIC);
    assertThat(answer(connect(), 0, 0, "a")).isEqualTo(Errors.NONE);

    insistOn(0, "late");

    assertThat(Stream.generate(() -> answer(connect(), 0, 1, "b")).limit(6))
        .as("the next batch")
        .contains(Errors.NONE);
  }

  @Test
  void norDoesALateBatchThatIsStoredAndReachesPastItsNumber() {
    cluster.createTopic(TOPIC);
    answer(connect(), 0, 0, "a");
    insistOn(0, "x", "y");
    assertThat(answer(connect(), 0, 0, "x", "y")).isEqualTo(Errors.NONE);

    insistOn(1, "b");

    assertThat(answer(connect(), 0, 1, "b")).isEqualTo(Errors.NONE);
    assertThat(stored()).containsExactlyInAnyOrder("a", "x", "y", "b");
  }

  /** The first listener's note of that number outlasts the second's note of the resend. */
  @Test
  void lateRequestsOfABatchThatWasResentLongAgoAreNotStored() {
    cluster.createTopic(TOPIC);
    answer(connect(FORMER_LEADER), 0, 0, "a");
    answer(connect(), 0, 1, "late");
    IntStream.range(2, 8).forEach(sequence -> answer(connect(), 0, sequence, "k" + sequence));

    insistOn(0, "late");
    answer(connect(), 0, 0, "late");

    assertThat(stored()).containsOnlyOnce("late");
  }

  @Test
  void aGivenUpBatchIsRememberedThroughLaterRestarts() {
    cluster.createTopic(TOPIC);
    for (int sequence = 0; sequence < 30; sequence++) {
      answer(connect(), 0, sequence, "lost" + sequence);
      insistOn(sequence, "next" + sequence);
      assertThat(answer(connect(), 0, sequence, "next" + sequence)).isEqualTo(Errors.NONE);
    }

    assertThat(answer(connect(), 0, 30, "lost0")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void anEqualBatchIsTakenForNewAfterADay() {
    cluster.createTopic(TOPIC);
    answer(connect(), 0, 0, "a");
    insistOn(0, "b");

    for (int sequence = 0; sequence < 4; sequence++) {
      assertThat(answer(connect(), 0, sequence, "a")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
      assertThat(answer(connect(), 0, sequence, "b")).isEqualTo(Errors.NONE);
      cluster.brokers().forEach(broker -> broker.machine().clock().skip(Duration.ofHours(9)));
      cluster.runFor(Duration.ofSeconds(5));
    }

    assertThat(answer(connect(), 0, 4, "a")).isEqualTo(Errors.NONE);
  }

  @Test
  void itGoesOnAfterARestore() {
    cluster.createTopic(TOPIC);
    answer(connect(), 0, 0, "a");
    Backup backup = Backup.of(cluster);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(answer(connect(), 0, 1, "b")).isEqualTo(Errors.NONE);
    backup.restore();

    List<Errors> answers = new ArrayList<>();
    while (answers.size() < 24 && !answers.contains(Errors.NONE)) {
      cluster.runFor(Duration.ofSeconds(5));
      answers.add(answer(connect(), 0, 2, "c"));
    }

    assertThat(answers).contains(Errors.UNKNOWN_SERVER_ERROR).endsWith(Errors.NONE);
    assertThat(answer(connect(), 0, 1, "late")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(stored()).containsExactlyInAnyOrder("a", "c");
  }

  @Test
  void anEqualBatchAfterAChangeOfLeaderIsStoredToo() {
    cluster.createTopic(TOPIC);
    assertThat(answer(connect(FORMER_LEADER), 0, 0, "a")).isEqualTo(Errors.NONE);

    assertThat(answer(connect(), 0, 1, "a")).isEqualTo(Errors.NONE);

    assertThat(stored()).containsExactly("a", "a");
  }

  private void insistOn(int sequence, String... keys) {
    answer(connect(), 0, sequence, keys);
    cluster.runFor(Duration.ofSeconds(11));
    answer(connect(), 0, sequence, keys);
  }
}
