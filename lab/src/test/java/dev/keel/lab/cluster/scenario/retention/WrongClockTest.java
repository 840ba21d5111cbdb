package dev.keel.lab.cluster.scenario.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ProducerOptions;
import dev.keel.client.ReadRecord;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Clock;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No single clock deletes a record, stops retention, or spoils starting from a time. */
class WrongClockTest {
  private static final String TOPIC = "arrivals";
  private static final Duration A_WEEK = Duration.ofDays(7);
  private static final Duration A_YEAR = Duration.ofDays(365);

  /** Each broker is a replica of every vnode and of every segment. */
  private final SimCluster cluster = new SimCluster(6, 3, StorageSettings.DEFAULT);

  @ParameterizedTest
  @CsvSource({"0, 8", "1, 8", "2, 8", "0, -8", "1, -8", "2, -8"})
  void oneClockThatIsWrongForAWhileDeletesNothing(int broker, int days) {
    keepFor(A_WEEK);
    publishAndSplit("a1", "b1");

    clockOf(broker).jump(Duration.ofDays(days));
    publishAndSplit("a2", "b2");
    cluster.runFor(Duration.ofSeconds(3));
    clockOf(broker).correct();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST))
        .containsExactlyInAnyOrder("a1", "b1", "a2", "b2");
  }

  @ParameterizedTest
  @ValueSource(ints = {50, -50, 1_000_000, -1_000_000})
  void norDoesItWhileAnotherReplicaIsDownThoughRetentionMayThenWait(int seconds) {
    keepFor(Duration.ofSeconds(20));
    SimBroker leader = cluster.leaderFor(TOPIC);
    SimBroker down = cluster.othersThan(leader).getFirst();
    down.machine().kill();

    publishAndSplit("a0");
    cluster.runFor(Duration.ofSeconds(2));
    leader.machine().clock().jump(Duration.ofSeconds(seconds));
    publishAndSplit("a1");
    cluster.runFor(Duration.ofSeconds(3));
    leader.machine().clock().correct();
    cluster.runFor(Duration.ofSeconds(3));
    leader.machine().clock().jump(Duration.ofSeconds(seconds));
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a0", "a1");

    down.start();
    cluster.runFor(Duration.ofSeconds(70));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 365", "1, 365", "2, 365", "0, -365", "1, -365", "2, -365"})
  void oneClockThatStaysWrongDoesNotStopRetention(int broker, int days) {
    keepFor(Duration.ofSeconds(10));
    clockOf(broker).jump(Duration.ofDays(days));
    cluster.publish(TOPIC, "a1");

    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void twoClocksThatAreAheadTogetherDeleteNothing(int wrong) {
    keepFor(A_WEEK);
    publishAndSplit("a1");
    cluster.runFor(Duration.ofSeconds(3));

    for (int broker = 0; broker < wrong; broker++) {
      clockOf(broker).jump(Duration.ofDays(8));
    }
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST))
        .as("the young records")
        .containsExactly("a1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoClocksThatAreAllBehindAtTheSealOrAllAheadAtARestart(boolean restart) {
    keepFor(A_WEEK);
    jumpAll(A_YEAR.negated());
    publishAndSplit("a1");
    cluster.runFor(Duration.ofSeconds(3));

    jumpAll(A_YEAR);
    if (restart) {
      cluster.brokers().forEach(SimBroker::restart);
    }
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void norDoTheyMakeATopicForgetAName() {
    cluster.createTopic(TOPIC);
    for (int run = 0; run < 2; run++) {
      var feed = cluster.newClient().keel().producer(ProducerOptions.DEFAULT.named("feed", 0));
      cluster.await(feed.send(TOPIC, "a", "a1"));
      for (int jump = 0; jump < 3; jump++) {
        jumpAll(A_WEEK);
        cluster.runFor(Duration.ofSeconds(3));
      }
    }

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void ageAddsUpOverTermsThatAreShorterThanTheRetention() {
    keepFor(Duration.ofMinutes(1));
    publishAndSplit("a1");

    for (int restarts = 0; restarts < 8; restarts++) {
      cluster.brokers().forEach(SimBroker::restart);
      cluster.runFor(Duration.ofSeconds(20));
    }

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEmpty();
  }

  @Test
  void aWritersClockThatWasBehindOnlyUntilTheSealDeletesNothing() {
    keepFor(A_WEEK);
    Clock clock = cluster.writerOf(TOPIC).machine().clock();
    clock.jump(Duration.ofDays(-8));
    cluster.publish(TOPIC, "a1", "b1");
    clock.correct();

    cluster.await(cluster.admin().split(TOPIC, Bytes.EMPTY));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactlyInAnyOrder("a1", "b1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimestampFromTheFutureDoesNotStopRetentionAfterARestart(boolean inTheActiveSegment) {
    cluster.createTopic(TOPIC);
    if (inTheActiveSegment) {
      publishWhileAllClocksAreAYearAhead();
      assertSomeTimestampIsInTheFuture();
    } else {
      stampOneRecordAYearAhead();
    }
    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, old -> old.withRetention(10_000, TopicSettings.UNLIMITED)));
    cluster.brokers().forEach(SimBroker::restart);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.publish(TOPIC, "b1");

    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void aWriterWhoseClockJumpsStampsWithTheTimeOfTheOthers(int days) {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    cluster.writerOf(TOPIC).machine().clock().jump(Duration.ofDays(days));
    cluster.publish(TOPIC, "a2");
    cluster.runFor(Duration.ofSeconds(10));
    Start between = new Start.At(trueMillis());
    cluster.runFor(Duration.ofSeconds(10));

    cluster.publish(TOPIC, "a3");

    assertThat(cluster.readValues(TOPIC, between)).containsExactly("a3");
  }

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void soDoesOneThatStartedWithAWrongClock(int days) {
    SimBroker wrong = cluster.brokers().getFirst();
    wrong.machine().clock().jump(Duration.ofDays(days));
    wrong.restart();
    cluster.runFor(Duration.ofSeconds(10));
    String topic =
        IntStream.range(0, 100)
            .mapToObj(i -> cluster.createTopic("topic-" + i).name().value())
            .filter(name -> cluster.writerOf(name).equals(wrong))
            .findFirst()
            .orElseThrow();
    cluster
        .othersThan(wrong)
        .forEach(
            other ->
                cluster
                    .world()
                    .setLatency(
                        wrong.machine(),
                        other.machine(),
                        Duration.ofMillis(50),
                        Duration.ofMillis(50)));

    cluster.publish(topic, "a1");

    assertThat(cluster.read(topic, Start.EARLIEST).records().getFirst().timestampMillis())
        .isBetween(trueMillis() - 5000, trueMillis());
  }

  @Test
  void aTimestampFromTheFutureIsNotInherited() {
    cluster.createTopic(TOPIC);
    stampOneRecordAYearAhead();

    cluster.publish(TOPIC, "a3");
    cluster.runFor(Duration.ofSeconds(30));
    Start between = new Start.At(trueMillis());
    cluster.runFor(Duration.ofSeconds(1));
    cluster.publish(TOPIC, "a4");

    assertThat(cluster.readValues(TOPIC, between)).containsExactly("a4");
  }

  @Test
  void aCorrectionDoesNotOutliveTheWrongClocksThatItCameFrom() {
    cluster.createTopic(TOPIC);
    publishWhileAllClocksAreAYearAhead();
    long before = trueMillis();

    cluster.publish(TOPIC, "a2");

    assertThat(cluster.read(TOPIC, Start.EARLIEST).records().getLast().timestampMillis())
        .isBetween(before, trueMillis());
  }

  @Test
  void norDoesItKeepItsSegmentFromBeingPassedOverOrDeleted() {
    cluster.createTopic(TOPIC);
    stampOneRecordAYearAhead();
    cluster.await(cluster.admin().split(TOPIC, Bytes.EMPTY));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.readValues(TOPIC, new Start.At(trueMillis()))).isEmpty();
    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, old -> old.withRetention(10_000, TopicSettings.UNLIMITED)));
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEmpty();
  }

  @Test
  void aTimestampFromThePastHidesNoEarlierRecord() {
    cluster.createTopic(TOPIC);
    Start beforeAll = new Start.At(trueMillis() - 1000);
    publishAndSplit("a0");
    cluster.runFor(Duration.ofSeconds(2));
    cluster.brokers().forEach(broker -> broker.machine().clock().jump(A_YEAR.negated()));
    for (String value : List.of("a1", "a2", "a3")) {
      cluster.runFor(Duration.ofSeconds(2));
      cluster.publish(TOPIC, value);
    }
    cluster.await(cluster.admin().split(TOPIC, Bytes.utf8("a")));
    cluster.brokers().forEach(broker -> broker.machine().clock().correct());

    assertThat(cluster.readValues(TOPIC, beforeAll)).containsExactly("a0", "a1", "a2", "a3");
  }

  /** It takes a majority of wrong clocks, and a record after each change to have them polled. */
  private void stampOneRecordAYearAhead() {
    publishWhileAllClocksAreAYearAhead();
    cluster.publish(TOPIC, "a2");
    assertSomeTimestampIsInTheFuture();
  }

  private void publishWhileAllClocksAreAYearAhead() {
    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, old -> old.withSegments(old.segmentBytes(), 2 * A_YEAR.toMillis())));
    cluster.brokers().forEach(broker -> broker.machine().clock().jump(A_YEAR));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.publish(TOPIC, "a0");
    cluster.publish(TOPIC, "a1");
    cluster.brokers().forEach(broker -> broker.machine().clock().correct());
    cluster.runFor(Duration.ofSeconds(2));
  }

  private void assertSomeTimestampIsInTheFuture() {
    assertThat(cluster.read(TOPIC, Start.EARLIEST).records())
        .extracting(ReadRecord::timestampMillis)
        .anyMatch(stamp -> stamp > trueMillis() + A_WEEK.toMillis());
  }

  private void keepFor(Duration time) {
    cluster.createTopic(
        TOPIC, TopicSettings.DEFAULT.withRetention(time.toMillis(), TopicSettings.UNLIMITED));
  }

  private void publishAndSplit(String... values) {
    cluster.publish(TOPIC, values);
    cluster.await(cluster.admin().split(TOPIC, Bytes.EMPTY));
  }

  private void jumpAll(Duration by) {
    cluster.brokers().forEach(broker -> broker.machine().clock().jump(by));
  }

  private Clock clockOf(int broker) {
    return cluster.brokers().get(broker).machine().clock();
  }

  private long trueMillis() {
    return cluster.world().wallMillis();
  }
}
