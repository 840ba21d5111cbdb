package dev.keel.lab.cluster.process.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.ReadRecord;
import dev.keel.common.Bytes;
import dev.keel.common.Header;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What Kafka's real producers send is kept, and a record that cannot be harms no other. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KafkaRecordsIT {
  @AutoClose private final KafkaTestCluster cluster = new KafkaTestCluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordIsKeptAsItWasSentAndItsAcknowledgmentHasTheTimeOfItsAppend(boolean idempotent)
      throws Exception {
    String topic = cluster.createTopic("whole-" + idempotent);
    byte[] binary = {0, 0, 0x0a, (byte) 0xf7};
    var deletion = new ProducerRecord<String, String>(topic, null, 1_500_000_000_000L, "k", null);
    deletion.headers().add("trace", binary).add("flag", null).add("trace", "b".getBytes(UTF_8));
    long told;
    try (var producer = cluster.javaProducer(Map.of("enable.idempotence", idempotent))) {
      told = producer.send(deletion).get().timestamp();
      producer.send(new ProducerRecord<>(topic, null, 0L, "k", "")).get();
    }

    List<ReadRecord> read = cluster.read(topic);
    assertThat(read).extracting(ReadRecord::tombstone).containsExactly(true, false);
    assertThat(read)
        .extracting(record -> record.eventTime().orElseThrow())
        .containsExactly(1_500_000_000_000L, 0L);
    assertThat(read.getFirst().headerList())
        .containsExactly(
            new Header("trace", Bytes.wrap(binary)),
            new Header("flag", null),
            Header.of("trace", "b"));
    assertThat(read.getFirst().timestampMillis()).isEqualTo(told);
  }

  /** A record of 40 MiB is beyond the limit on a request too. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, 2",
    "1, 100, 2",
    "all, 100, 2",
    "0, 0, 2",
    "1, 0, 40",
    "all, 100, 40",
    "0, 0, 40"
  })
  void anOversizedRecordFailsAloneAndLeavesATrace(String acks, int retries, int mebibytes) {
    String topic = cluster.createTopic("large-" + acks + "-" + retries + "-" + mebibytes);
    List<Exception> failures = new CopyOnWriteArrayList<>();
    List<String> values =
        new ArrayList<>(IntStream.range(0, 3000).mapToObj("%1000d"::formatted).toList());
    values.set(1500, "x".repeat(mebibytes << 20));
    double countedBefore = countOf("MESSAGE_TOO_LARGE");
    try (var producer =
        cluster.javaProducer(
            Map.of(
                "acks",
                acks,
                "retries",
                retries,
                "max.request.size",
                50 << 20,
                "buffer.memory",
                64 << 20))) {
      for (String value : values) {
        var unused =
            producer.send(
                new ProducerRecord<>(topic, "k", value),
                (stored, failure) -> failures.add(failure));
      }
    }
    values.remove(1500);
    Deadline.after(TestProcess.PATIENCE)
        .await(() -> cluster.values(topic).contains(values.getLast()));

    assertThat(cluster.values(topic))
        .map(String::strip)
        .isEqualTo(values.stream().map(String::strip).toList());
    assertThat(failures)
        .filteredOn(failure -> failure != null)
        .hasSize(acks.equals("0") ? 0 : 1)
        .allMatch(RecordTooLargeException.class::isInstance);
    assertThat(countOf("MESSAGE_TOO_LARGE")).isEqualTo(countedBefore + 1);
    assertThat(cluster.brokers().logs())
        .containsPattern("topic 'large-.* MESSAGE_TOO_LARGE: .*1048576 bytes");
  }

  /** librdkafka uses a version in which a batch's length has a fixed width. */
  @Test
  void anOversizedRequestOfLibrdkafkaFailsAlone() {
    String topic = cluster.createTopic("large-kcat");
    String lines = "k:before\nk:" + "x".repeat(17 << 20) + "\nk:after\n";

    CommandResult kcat =
        cluster
            .kcat("-P", "-t", topic, "-K:", "-X", "message.max.bytes=50000000", "-X", "retries=0")
            .type(lines.getBytes(UTF_8))
            .finish();

    assertThat(kcat.stderr())
        .containsOnlyOnce("Delivery failed")
        .contains("Broker: Message size too large");
    assertThat(cluster.values(topic)).containsExactly("before", "after");
  }

  @Test
  void everyKindOfNameThatKafkaAllowsTakesRecords() throws Exception {
    try (var producer = cluster.javaProducer(Map.of())) {
      for (String topic :
          List.of("_audit", "__debezium-heartbeat.db", "-x", "...", "a".repeat(249))) {
        producer.send(new ProducerRecord<>(cluster.createTopic(topic), "k", topic)).get();

        assertThat(cluster.values(topic)).containsExactly(topic);
      }
    }
  }

  private double countOf(String code) {
    String series = "keel_kafka_refusals_total{code=\"" + code + "\"} ";
    try (HttpClient http = HttpClient.newHttpClient()) {
      return cluster.brokers().brokers().stream()
          .map(
              broker ->
                  HttpRequest.newBuilder(URI.create("http://" + broker.http() + "/metrics"))
                      .build())
          .flatMap(scrape -> http.sendAsync(scrape, BodyHandlers.ofString()).join().body().lines())
          .filter(line -> line.startsWith(series))
          .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
          .sum();
    }
  }
}
