package dev.keel.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.gateway.http.MemoryBudget;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** KafkaJS sends to several topics in one request, which fails as a whole if any topic fails. */
class KafkaJsSendBatchTest extends IdempotentProducerScenario {
  private static final short KAFKAJS_VERSION = 7;
  private static final List<String> TOPICS = List.of(TOPIC, "departures");

  @BeforeEach
  void createTopics() {
    TOPICS.forEach(cluster::createTopic);
  }

  /** The listener died when it had noted one topic's batch. Another sender takes the numbers. */
  @Test
  void aSendThatWasNotedForSomeTopicsSucceedsWhenItComesAgain() {
    answer(connect(), 0, 0, "x");
    assertThat(sendBatch(connect(), 0, "y")).isFalse();

    assertThat(sendBatch(connect(), 0, "x")).as("the resend").isTrue();
    assertThat(sendBatch(connect(), 1, "y")).isTrue();
    assertAllTopicsHave("x", "y");
  }

  /** One topic's numbers have been disputed for longer, and so come free first. */
  @Test
  void itGoesOnAfterGivingUpTwoSendsThatEachHoldOneTopic() {
    answer(connect(), 0, 0, "x");
    answer(connect(), 0, 0, "refused");
    send(connect(), List.of("departures"), 0, "y");
    cluster.runFor(Duration.ofSeconds(5));

    ProduceResponder connection = connect();
    int sends = 0;
    while (sends < 15 && !sendBatch(connection, 0, "later" + sends)) {
      sends++;
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(sends).as("the sends that failed").isLessThan(15);
    assertThat(stored()).containsExactlyInAnyOrder("x", "later" + sends);
  }

  /** KafkaJS can make these requests of one send too. Kafka then stores both as well. */
  @Test
  void twoEqualSendsAroundAResetAreBothStored() {
    assertThat(sendBatch(connect(), 0, "a")).isTrue();
    assertThat(sendBatch(connect(), 1, "a")).isTrue();

    assertAllTopicsHave("a", "a");
  }

  private void assertAllTopicsHave(String... values) {
    for (String topic : TOPICS) {
      assertThat(cluster.readValues(topic, Start.EARLIEST))
          .as("the stored records")
          .containsExactlyInAnyOrder(values);
    }
  }

  private boolean sendBatch(ProduceResponder connection, int sequence, String value) {
    return send(connection, TOPICS, sequence, value).equals(Set.of(Errors.NONE));
  }

  private Set<Errors> send(
      ProduceResponder connection, List<String> topics, int sequence, String value) {
    var record = new SimpleRecord(0, value.getBytes(UTF_8), value.getBytes(UTF_8));
    var request = new ProduceRequestData();
    for (String topic : topics) {
      var records =
          MemoryRecords.withIdempotentRecords(
              0, Compression.NONE, 7, (short) 0, sequence, 0, record);
      request
          .topicData()
          .add(
              new TopicProduceData()
                  .setName(topic)
                  .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    }
    var answer =
        connection.produce(
            request,
            KAFKAJS_VERSION,
            SimListener.FEED,
            new KafkaExchange(new MemoryBudget(1 << 20)));
    return new ProduceResponse(cluster.await(answer)).errorCounts().keySet();
  }
}
