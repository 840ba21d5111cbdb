package dev.keel.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.TopicSettings;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.lab.cluster.harness.SimClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sarama 1.22 can hang after any retriable error, and skips the numbers of records that failed. */
class OldSaramaTest extends IdempotentProducerScenario {
  private static final List<Errors> STORED = List.of(Errors.NONE);
  private static final List<Errors> CLOSED = List.of();

  /** The control has no gap. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void itsFirstBatchAfterAnOutageIsStoredAtOnce(int sequence) {
    cluster.createTopic(TOPIC);
    assertThat(answers(connect(), batch(TOPIC, 0, "a"))).isEqualTo(STORED);

    assertThat(answers(connect(), batch(TOPIC, sequence, "b", "c"))).isEqualTo(STORED);
    assertThat(answers(connect(), batch(TOPIC, sequence, "b"))).as("a resend").isEqualTo(STORED);

    assertThat(stored()).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void aBatchFromTheGapIsNotAcknowledged() {
    cluster.createTopic(TOPIC);
    ProduceResponder connection = connect();
    answers(connection, batch(TOPIC, 0, "a"));
    assertThat(answers(connection, batch(TOPIC, 2, "c"))).isEqualTo(STORED);

    assertThat(answers(connect(), batch(TOPIC, 1, "late")))
        .containsExactly(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(stored()).containsExactlyInAnyOrder("a", "c");
  }

  /** The first attempt's listener stalls at each step of its way in turn. */
  @Test
  void theRestOfABatchWhoseFirstRecordIsGivenUpIsStoredOnce() {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(4));
    SimClient slow = cluster.newClient();
    for (int i = 0; i < 30; i++) {
      var late =
          produce(
              connect(SimListener.ADDRESS, slow.keel()),
              3,
              batch(TOPIC, 3 * i, "a" + i, "b" + i, "c" + i));
      cluster.runFor(Duration.ofNanos(300_000L * i));
      slow.machine().pause();
      assertThat(answers(connect(), batch(TOPIC, 3 * i + 1, "b" + i, "c" + i))).isEqualTo(STORED);
      slow.machine().resume();
      cluster.await(late);

      assertThat(stored()).contains("b" + i, "c" + i).doesNotHaveDuplicates();
    }
  }

  @Test
  void itsConnectionClosesInPlaceOfARetriableError() {
    cluster.createTopic(TOPIC);
    cluster.brokers().forEach(broker -> broker.machine().pause());

    assertThat(answers(connect(), batch(TOPIC, 0, "a"))).isEqualTo(CLOSED);
  }

  @Test
  void butATopicThatFailsDoesNotFailAnother() {
    cluster.createTopic(TOPIC);
    cluster.createTopic("departures");
    answers(connect(), batch("departures", 0, "a"));
    ProduceResponder connection = connect();

    assertThat(answers(connection, batch(TOPIC, 0, "a"), batch("departures", 0, "other")))
        .containsExactly(Errors.NONE, Errors.UNKNOWN_SERVER_ERROR);
    assertThat(answers(connection, batch(TOPIC, 1, "b"), batch("departures", 1, "b")))
        .containsExactly(Errors.NONE, Errors.NONE);
  }

  /** As librdkafka, Java 0.11, and a later Sarama that has begun a new epoch. */
  @ParameterizedTest
  @CsvSource({"7, 0, 0", "3, -1, 0", "3, 0, 1"})
  void otherProducersMustFillTheirGaps(int version, int leaderEpoch, short epoch) {
    cluster.createTopic(TOPIC);
    answer(connect(), epoch, 0, "a");

    var beyond = produce(connect(), version, batch(TOPIC, leaderEpoch, epoch, 2, "c"));

    assertThat(cluster.await(beyond)).containsExactly(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  private List<Errors> answers(ProduceResponder connection, TopicProduceData... topics) {
    return cluster.await(produce(connection, 3, topics));
  }

  private static CompletableFuture<List<Errors>> produce(
      ProduceResponder connection, int version, TopicProduceData... topics) {
    var request = new ProduceRequestData();
    request.topicData().addAll(List.of(topics));
    return connection
        .produce(
            request,
            (short) version,
            SimListener.FEED,
            new KafkaExchange(new MemoryBudget(1 << 20)))
        .thenApply(
            response ->
                response.responses().stream()
                    .map(topic -> Errors.forCode(topic.partitionResponses().getFirst().errorCode()))
                    .toList())
        .exceptionally(thrown -> CLOSED);
  }

  private static TopicProduceData batch(String topic, int sequence, String... keys) {
    return batch(topic, 0, (short) 0, sequence, keys);
  }

  private static TopicProduceData batch(
      String topic, int leaderEpoch, short epoch, int sequence, String... keys) {
    SimpleRecord[] records =
        Arrays.stream(keys)
            .map(key -> new SimpleRecord(0, key.getBytes(UTF_8), key.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    var batch =
        MemoryRecords.withIdempotentRecords(
            0, Compression.NONE, 7, epoch, sequence, leaderEpoch, records);
    return new TopicProduceData()
        .setName(topic)
        .setPartitionData(List.of(new PartitionProduceData().setRecords(batch)));
  }
}
