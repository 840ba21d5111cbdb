package dev.keel.kafka;

import static java.util.Collections.frequency;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.produce.NameTerms;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.scenario.disks.Backup;
import dev.keel.lab.cluster.scenario.recovery.DoomedVnode;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SequenceRules;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One idempotent Kafka producer's batches, on connections to a simulated cluster. */
class IdempotentProduceTest extends IdempotentProducerScenario {
  @Test
  void aBatchIsRefusedUntilTheOneBeforeItIsStored() {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(8));
    assertThat(answer(connect(), 0, 0, "a", "b")).isEqualTo(Errors.NONE);

    assertThat(answer(connect(), 0, 4, "c")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(answer(connect(), 0, 2, "c", "d")).isEqualTo(Errors.NONE);
    assertThat(answer(connect(), 0, 4, "c")).isEqualTo(Errors.NONE);

    assertThat(stored()).containsExactlyInAnyOrder("a", "b", "c", "d", "c");
  }

  /** A restore from a backup leaves such a gap: the batch before was acknowledged. */
  @Test
  void aBatchBehindAGapThatIsNeverFilledFailsAndTheNextEpochIsStored() {
    cluster.createTopic(TOPIC);
    assertThat(answer(connect(), 0, 0, "a")).isEqualTo(Errors.NONE);
    ProduceResponder connection = connect();

    assertThat(Stream.generate(() -> answer(connection, 0, 2, "c")).limit(5))
        .startsWith(Errors.NOT_LEADER_OR_FOLLOWER)
        .endsWith(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(answer(connection, 1, 0, "d")).isEqualTo(Errors.NONE);
    assertThat(stored()).containsExactly("a", "d");
  }

  /** librdkafka waits up to 10 s before it reconnects. */
  @Test
  void batchesBehindAFailedOneCloseTheConnectionOnlyIfThatIsNotSentAgain() {
    cluster.createTopic(TOPIC);
    assertThat(answer(connect(), 0, 0, "a")).isEqualTo(Errors.NONE);
    ProduceResponder connection = connect();

    for (int sequence : List.of(2, 3, 4, 2, 3)) {
      assertThat(answer(connection, 0, sequence, "c")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }
    assertThat(exchanges).noneMatch(KafkaExchange::isLast);

    assertThat(answer(connect(), 0, 1, "b", "c")).isEqualTo(Errors.NONE);
    assertThat(answer(connection, 0, 3, "d")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(exchanges.getLast().isLast()).isTrue();
  }

  @Test
  void aLateBatchOfAnEarlierEpochIsNeitherStoredNorAcknowledged() {
    cluster.createTopic(TOPIC);
    assertThat(answer(connect(), 0, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(answer(connect(), 1, 0, "b")).isEqualTo(Errors.NONE);

    assertThat(answer(connect(), 0, 1, "c")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(stored()).containsExactly("a", "b");
  }

  @Test
  void aBatchThatADeletedTopicStoredIsNotStoredAgainInItsNamesake() {
    cluster.createTopic(TOPIC);
    assertThat(answer(connect(), 0, 0, "a")).isEqualTo(Errors.NONE);
    cluster.await(cluster.admin().deleteTopic(TOPIC));
    cluster.createTopic(TOPIC);

    ProduceResponder connection = connect();
    assertThat(answer(connection, 0, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(answer(connection, 0, 1, "b")).isEqualTo(Errors.NONE);

    assertThat(stored()).containsExactly("b");
  }

  @Test
  void norIsOneWhoseListenerDiedBeforeItCouldReportIt() {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(4));
    var terms = new NameTerms(null, new SequenceRules(true, null, true));
    var listener = cluster.client().producer(ProducerOptions.DEFAULT.named("kafka/7/0", 0), terms);
    cluster.await(listener.send(TOPIC, "a", "a"));
    cluster.await(cluster.admin().deleteTopic(TOPIC));
    cluster.createTopic(TOPIC);

    assertThat(answer(connect(), 0, 0, "a", "b")).isEqualTo(Errors.NONE);

    assertThat(stored()).containsExactly("b");
  }

  @Test
  void allOfAProducersEpochsTakeOneName() {
    cluster.createTopic(TOPIC);
    for (int first = 1; first < 50_000; first += 1000) {
      IntStream.range(first, Math.min(first + 1000, 50_000))
          .mapToObj(i -> cluster.client().producer(ProducerOptions.DEFAULT.named("feed-" + i, 0)))
          .map(producer -> producer.send(TOPIC, "k", ""))
          .toList()
          .forEach(cluster::await);
    }
    ProduceResponder connection = connect();

    for (int epoch = 0; epoch < 3; epoch++) {
      assertThat(answer(connection, epoch, 0, "a")).isEqualTo(Errors.NONE);
    }
  }

  /**
   * The producer gives up on its first record, and sends the others again in a new epoch. In the
   * second case the batch comes at the moment of the failure, so a part of it is stored.
   */
  @ParameterizedTest
  @CsvSource({"1000, NONE", "0, UNKNOWN_SERVER_ERROR"})
  void noPartOfABatchIsStoredTwiceThoughOneOfItsRangesIsDown(int millisSinceFailure, Errors end) {
    List<Segment> ranges =
        cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(16)).ranges();
    String[] keys = ranges.stream().map(range -> keyIn(range.keys())).toArray(String[]::new);
    ProduceResponder connection = connect();
    assertThat(answer(connection, 0, 0, keys)).isEqualTo(Errors.NONE);
    List<SimBroker> down = twoThatSpareTheVnode(ranges);
    down.forEach(broker -> broker.machine().kill());
    cluster.runFor(Duration.ofMillis(millisSinceFailure));

    assertThat(answer(connection, 0, keys.length, keys)).isNotEqualTo(Errors.NONE);
    assertThat(send(connection, 0, keys.length, keys)).as("a retry, which must not wait").isDone();
    down.forEach(SimBroker::start);
    Errors last =
        cluster.awaitAnswer(
            () -> sendTimestamped(connection, 1, 0, keys.length, keys),
            error -> !(error.exception() instanceof RetriableException));

    List<String> stored = stored();
    assertThat(keys).as("the stored records").allMatch(key -> frequency(stored, key) <= 2);
    assertThat(stored).contains(keys);
    assertThat(last).isEqualTo(end);
    assertThat(stored).hasSizeGreaterThanOrEqualTo((last == Errors.NONE ? 2 : 1) * keys.length);
  }

  /** The answers to two batches are lost, and only the first record times out. */
  @Test
  void storedRecordsThatComeUnderNewNumbersFailAndTheProducerGoesOn() {
    cluster.createTopic(TOPIC);
    ProduceResponder lost = connect();
    cluster.await(sendTimestamped(lost, 0, 0, 10, "a", "b"));
    cluster.await(sendTimestamped(lost, 0, 2, 12, "c", "d"));

    ProduceResponder connection = connect();
    var repeated = sendTimestamped(connection, 1, 0, 11, "b", "c");
    var behind = sendTimestamped(connection, 1, 2, 13, "d", "e");

    assertThat(cluster.await(repeated)).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(cluster.await(behind).exception()).isInstanceOf(RetriableException.class);
    assertThat(cluster.await(sendTimestamped(connection, 2, 0, 13, "d", "e")))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(cluster.await(sendTimestamped(connection, 3, 0, 15, "d")))
        .as("an equal record that is new")
        .isEqualTo(Errors.NONE);
    assertThat(cluster.await(sendTimestamped(connect(), 3, 0, 15, "d"))).isEqualTo(Errors.NONE);
    assertThat(stored()).containsExactlyInAnyOrder("a", "b", "c", "d", "d");
  }

  /**
   * The Java producer goes on at new leaders while the old one's answers are lost. It then
   * renumbers what is unacknowledged, since a later batch has failed.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soDoThoseThatAnEarlierLeaderStored(int laterLeaders) {
    cluster.createTopic(TOPIC);
    for (int leader = 0; leader <= laterLeaders; leader++) {
      ProduceResponder connection = connect(new Address("broker-" + leader, 9092));
      for (int sequence = 5 * leader; sequence < 5 * leader + 5; sequence++) {
        assertThat(answer(connection, 0, sequence, "k" + sequence)).isEqualTo(Errors.NONE);
      }
    }
    ProduceResponder last = connect(new Address("broker-" + laterLeaders, 9092));
    assertThat(answer(last, 0, 0, "k0")).as("a resend").isEqualTo(Errors.NONE);

    for (int i = 0; i < 5; i++) {
      assertThat(cluster.await(sendTimestamped(last, 1 + i, 0, i, "k" + i)))
          .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    }
    assertThat(stored()).doesNotHaveDuplicates();
  }

  /** The survivor lacks the notes of two stored batches, whose answers were lost. */
  @ParameterizedTest(name = "it knows the name: {0}")
  @ValueSource(booleans = {false, true})
  void andThoseFromBeforeARecoveryOfTheVnode(boolean known) {
    var vnode = new DoomedVnode(1);
    cluster = vnode.cluster;
    cluster.createTopic(TOPIC);
    if (!known) {
      vnode.leaveSurvivorBehind();
    }
    assertThat(answer(connect(), 0, 0, "a")).isEqualTo(Errors.NONE);
    vnode.leaveSurvivorBehind();
    assertThat(answer(connect(), 0, 1, "b")).isEqualTo(Errors.NONE);
    assertThat(answer(connect(), 0, 2, "c")).isEqualTo(Errors.NONE);
    vnode.loseMajority();
    vnode.recover();

    assertThat(answer(connect(), 0, 1, "b")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(cluster.await(sendTimestamped(connect(), 1, 0, 2, "c")))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(IntStream.rangeClosed(2, 6).mapToObj(epoch -> answer(connect(), epoch, 0, "d")))
        .endsWith(Errors.NONE);
    assertThat(stored()).containsExactly("a", "b", "c", "d");
  }

  /** The application sets its own timestamps, and sends again each record that has failed. */
  @Test
  void anEqualRecordIsNotTakenForARepeatForEver() {
    cluster.createTopic(TOPIC);
    cluster.await(sendTimestamped(connect(), 0, 0, 10, "a"));

    int epoch = 1;
    while (epoch < 100
        && cluster.await(sendTimestamped(connect(), epoch, 0, 10, "a")) != Errors.NONE) {
      epoch++;
    }

    assertThat(epoch).as("the epoch in which it is taken").isBetween(20, 99);
    assertThat(stored()).containsExactly("a", "a");
  }

  /** Only a new epoch is a sign that the producer has heard the refusal. */
  @Test
  void aRepeatWhoseRefusalsAreLostFailsEachTime() {
    cluster.createTopic(TOPIC);
    cluster.await(sendTimestamped(connect(), 0, 0, 10, "a"));

    assertThat(
            Stream.generate(() -> sendTimestamped(connect(), 1, 0, 10, "a"))
                .limit(30)
                .map(cluster::await))
        .containsOnly(Errors.UNKNOWN_SERVER_ERROR);
  }

  /** Responses go in order, and a producer has few requests in flight for all its topics. */
  @Test
  void aTopicThatIsDownHoldsUpItsConnectionOnlyBriefly() {
    cluster.createTopic(TOPIC);
    ProduceResponder connection = connect();
    assertThat(answer(connection, 0, 0, "a")).isEqualTo(Errors.NONE);
    cluster.othersThan(cluster.leaderFor(TOPIC)).forEach(broker -> broker.machine().pause());
    cluster.runFor(Duration.ofSeconds(1));

    var refused = send(connection, 0, 1, "b");
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(refused).isCompletedWithValue(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
  }

  /**
   * It cannot send what the restore took back. Any answer but a retry lets it begin a new epoch.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProducerThatOutlivesARestoreGoesOn(boolean restored) {
    cluster.createTopic(TOPIC);
    assertThat(answer(connect(), 0, 0, "a")).isEqualTo(Errors.NONE);
    Backup backup = Backup.of(cluster);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(answer(connect(), 0, 1, "b")).isEqualTo(Errors.NONE);
    if (restored) {
      backup.restore();
    }

    Errors last;
    int retries = 0;
    do {
      cluster.runFor(Duration.ofSeconds(5));
      last = answer(connect(), 0, 2, "c");
    } while (last.exception() instanceof RetriableException && ++retries < 12);

    assertThat(retries).as("the answer to a minute of retries is %s", last).isLessThan(12);
  }

  private List<SimBroker> twoThatSpareTheVnode(List<Segment> ranges) {
    ClusterMap map = cluster.await(cluster.admin().view()).map();
    var vnode = map.replicasOf(map.ring().ownerOf(TOPIC));
    return ranges.stream()
        .map(range -> range.placement().followers())
        .filter(followers -> !vnode.containsAll(followers))
        .findFirst()
        .orElseThrow()
        .stream()
        .map(cluster::withDisk)
        .toList();
  }

  private static String keyIn(KeyRange range) {
    return IntStream.range(0, Integer.MAX_VALUE)
        .mapToObj(Integer::toString)
        .filter(key -> range.contains(KeyRange.hash(Bytes.utf8(key))))
        .findFirst()
        .orElseThrow();
  }
}
