package dev.keel.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimCluster;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A producer without idempotence sends one record that Keel cannot store, among good ones. */
class RefusedRecordTest {
  private static final String TOPIC = "arrivals";

  record Bad(SimpleRecord record, Errors error, String cause) {}

  private final SimCluster cluster = new SimCluster(1);
  private final SimListener listener =
      SimListener.alone(cluster, cluster.client(), SimListener.ADDRESS, Map.of(TOPIC, 2));
  private final ProduceResponder connection = listener.connect();
  private final KafkaExchange exchange = SimListener.newExchange();

  static List<Bad> badRecords() {
    byte[] key = {'a'};
    Header[] many = Collections.nCopies(1001, new RecordHeader("h", key)).toArray(Header[]::new);
    return List.of(
        new Bad(
            new SimpleRecord(key, new byte[2 << 20]), Errors.MESSAGE_TOO_LARGE, "1048576 bytes"),
        new Bad(
            new SimpleRecord(key, new byte[1 << 20]), Errors.MESSAGE_TOO_LARGE, "1048576 bytes"),
        new Bad(new SimpleRecord(0, key, key, many), Errors.INVALID_RECORD, "1000 headers"),
        new Bad(new SimpleRecord(key), Errors.INVALID_RECORD, "needs a key"));
  }

  @BeforeEach
  void createTopic() {
    cluster.createTopic(TOPIC);
  }

  @ParameterizedTest
  @MethodSource("badRecords")
  void itsBatchIsRefusedWithTheCauseAndTheConnectionStays(Bad bad) {
    var answer = cluster.await(send(1, good("a1"), bad.record()));

    assertThat(Errors.forCode(answer.errorCode())).isEqualTo(bad.error());
    assertThat(answer.errorMessage()).contains(bad.cause());
    assertThat(answer.recordErrors())
        .extracting(BatchIndexAndErrorMessage::batchIndex)
        .isEqualTo(bad.error() == Errors.INVALID_RECORD ? List.of(1) : List.of());
    assertThat(exchange.isLast()).isFalse();
    assertThat(listener.counted).containsExactly(bad.error().name());
    assertThat(stored()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("badRecords")
  void withoutAcknowledgmentsTheRestOfItsBatchIsStoredThoughTheProducerHasLeft(Bad bad) {
    var unheard = send(0, good("a1"), bad.record(), good("a2"));
    connection.close();
    cluster.await(unheard);

    assertThat(stored()).containsExactly("a1", "a2");
    assertThat(listener.counted).containsExactly(bad.error().name());
    assertThat(exchange.isLast()).isFalse();
  }

  @Test
  void aNumberOfAcknowledgmentsThatKafkaRefusesIsRefused() {
    assertThat(cluster.await(send(2, good("a1"))).errorCode())
        .isEqualTo(Errors.INVALID_REQUIRED_ACKS.code());
  }

  private static SimpleRecord good(String value) {
    return new SimpleRecord("a".getBytes(UTF_8), value.getBytes(UTF_8));
  }

  private CompletableFuture<PartitionProduceResponse> send(int acks, SimpleRecord... records) {
    return SimListener.produce(
        connection, TOPIC, MemoryRecords.withRecords(Compression.NONE, records), acks, exchange);
  }

  private List<String> stored() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}
