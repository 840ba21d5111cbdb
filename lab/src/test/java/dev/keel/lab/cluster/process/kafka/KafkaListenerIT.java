package dev.keel.lab.cluster.process.kafka;

import static dev.keel.lab.cluster.process.kafka.RawKafkaClient.batch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.cli.terminal.Deadline;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's real clients, and hand-made requests, against the listeners of one dev cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KafkaListenerIT {
  private static final Path GUIDE =
      Path.of(System.getProperty("keel.home"), "docs", "from-kafka.md");

  @AutoClose private final KafkaTestCluster cluster = new KafkaTestCluster();

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void javaAndKcatProduceWithEveryCompression(String codec) throws Exception {
    String topic = cluster.createTopic("with-" + codec);
    String value = "berth 4 ".repeat(10_000);
    try (KafkaProducer<String, String> producer =
        cluster.javaProducer(Map.of("compression.type", codec))) {
      ProducerRecord<String, String> record = new ProducerRecord<>(topic, "ship-7", value);
      record.headers().add("port", "Kristiansand".getBytes(UTF_8));
      producer.send(record).get();
    }
    CommandResult kcat =
        cluster
            .kcat("-P", "-t", topic, "-K:", "-z", codec, "-H", "port=Kristiansand", "-d", "msg")
            .type(("ship-7:" + value + "\n").getBytes(UTF_8))
            .finish();

    assertThat(kcat.lines()).isEmpty();
    assertThat(kcat.stderr()).contains(codec.equals("none") ? "uncompressed)" : codec + ")");
    assertThat(cluster.read(topic))
        .hasSize(2)
        .allSatisfy(
            record -> {
              assertThat(record.key().toUtf8()).isEqualTo("ship-7");
              assertThat(record.value().toUtf8()).isEqualTo(value);
              assertThat(record.headers()).isEqualTo(Map.of("port", "Kristiansand"));
            });
  }

  @Test
  void theGuidesSamplesRun() throws IOException {
    cluster.createTopic("arrivals");
    for (String language : List.of("sh", "python")) {
      String sample =
          Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
              .matcher(Files.readString(GUIDE))
              .results()
              .findFirst()
              .orElseThrow()
              .group(1)
              .replace("localhost:7501", cluster.listener(0));
      String interpreter = language.equals("sh") ? "sh" : KafkaTestCluster.PYTHON;
      assertThat(cluster.start(interpreter, "-c", sample).finish().lines()).isEmpty();
    }

    assertThat(cluster.values("arrivals")).containsExactly("docked", "unloaded");
  }

  @Test
  void recordsWithoutKeysValuesOrAcknowledgmentsAreStored() throws Exception {
    String topic = cluster.createTopic("bare");
    try (KafkaProducer<String, String> producer = cluster.javaProducer(Map.of("acks", "0"))) {
      producer.send(new ProducerRecord<>(topic, null, null)).get();
      assertThat(Deadline.after(TestProcess.PATIENCE).await(() -> !cluster.read(topic).isEmpty()))
          .isTrue();
    }

    assertThat(cluster.values(topic)).containsExactly("");
  }

  @Test
  void batchesThatAreSentAgainThroughAnotherListenerAreStoredOnce() throws IOException {
    String topic = cluster.createTopic("resent");
    try (var first = new RawKafkaClient(cluster.listener(0));
        var second = new RawKafkaClient(cluster.listener(1))) {
      assertThat(first.produce(topic, batch(7, 0, "a1", "b1")).answer()).isEqualTo(Errors.NONE);
      cluster.keel().admin().split(topic, Bytes.utf8("a")).join();
      assertThat(second.produce(topic, batch(7, 0, "a1", "b1")).answer()).isEqualTo(Errors.NONE);
      assertThat(second.produce(topic, batch(7, 2, "a2")).answer()).isEqualTo(Errors.NONE);
      assertThat(first.produce(topic, batch(7, 2, "a2")).answer()).isEqualTo(Errors.NONE);
    }

    assertThat(cluster.values(topic)).containsExactlyInAnyOrder("a1", "b1", "a2");
  }

  @Test
  void eachPartitionHasItsOwnSequenceNumbersAndNeedsKeys() throws Exception {
    String topic = cluster.createTopic(KafkaTestCluster.JAVA_PARTITIONED);
    try (var producer = cluster.javaProducer(Map.of())) {
      assertThat(producer.partitionsFor(topic)).hasSize(8);
      assertThatThrownBy(producer.send(new ProducerRecord<>(topic, "keyless"))::get)
          .hasMessageContaining("needs a key");
    }
    // Eight keys in four ranges: some writer gets two records with the sequence number 0.
    List<PartitionProduceData> firstBatches =
        IntStream.range(0, 8)
            .mapToObj(i -> new PartitionProduceData().setIndex(i).setRecords(batch(11, 0, "" + i)))
            .toList();
    for (int listener = 0; listener < 2; listener++) {
      try (var client = new RawKafkaClient(cluster.listener(listener))) {
        assertThat(client.produce(topic, firstBatches).answer()).isEqualTo(Errors.NONE);
        var ninth = new PartitionProduceData().setIndex(8).setRecords(batch(11, 0, "8"));
        assertThat(client.produce(topic, List.of(ninth)).answer())
            .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
      }
    }

    assertThat(cluster.values(topic))
        .containsExactlyInAnyOrder("0", "1", "2", "3", "4", "5", "6", "7");
  }

  @Test
  void aKeyThatIsSentToTwoPartitionsIsWarnedOf() throws IOException {
    String topic = cluster.createTopic(KafkaTestCluster.PYTHON_PARTITIONED);
    String warning = "one key of topic " + topic + " to partitions 0 and 1";
    try (var client = new RawKafkaClient(cluster.listener(0))) {
      var first = new PartitionProduceData().setIndex(0).setRecords(batch(12, 0, "a1", "a2"));
      var other = new PartitionProduceData().setIndex(1).setRecords(batch(12, 0, "b1"));
      assertThat(client.produce(topic, List.of(first, other)).answer()).isEqualTo(Errors.NONE);
      assertThat(cluster.brokers().logs()).doesNotContain(warning);

      var moved = new PartitionProduceData().setIndex(1).setRecords(batch(12, 1, "a3"));
      assertThat(client.produce(topic, List.of(moved)).answer()).isEqualTo(Errors.NONE);
    }

    assertThat(cluster.brokers().logs()).contains(warning);
  }

  @Test
  void noBatchIsStoredAfterOneThatFailed() throws IOException {
    String topic = cluster.createTopic("ordered");
    try (var client = new RawKafkaClient(cluster.listener(0))) {
      client
          .produce(topic, batch(8, 0, "a1"))
          .produce(topic, batch(8, 5, "a6"))
          .produce(topic, batch(8, 1, "a2"));
      assertThat(client.answer()).isEqualTo(Errors.NONE);
      assertThat(client.answer()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
      assertThat(client.isClosedByListener()).isTrue();
    }
    assertRefused("absent", batch(8, 0, "a1"), Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertRefused(topic, batch(8, Integer.MAX_VALUE, "a7", "a8"), Errors.UNKNOWN_PRODUCER_ID);

    assertThat(cluster.values(topic)).containsExactly("a1");
  }

  @Test
  void aBatchThatIsStoredIsAnsweredThoughAnEarlierOneFailed() throws IOException {
    String topic = cluster.createTopic("behind");
    try (var client = new RawKafkaClient(cluster.listener(0))) {
      client.produce("absent", batch(13, 0, "a1")).produce(topic, batch(13, 0, "a1"));
      assertThat(client.answer()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
      List<Errors> answers = client.answersUntilClosed();

      assertThat(cluster.values(topic)).hasSize(Collections.frequency(answers, Errors.NONE));
    }
  }

  @Test
  void aHeaderWhoseNameIsNotTextIsRefused() throws IOException {
    String topic = cluster.createTopic("latin");
    String command = "echo docked | kcat -b $0 -P -t $1 -H \"$(printf 'Troms\\370=port')\"";

    CommandResult kcat = cluster.start("sh", "-c", command, cluster.listener(0), topic).finish();

    assertThat(cluster.read(topic)).isEmpty();
    assertThat(kcat.stderr()).contains("Broker failed to validate record");
  }

  @Test
  void aProducerCarriesOnAfterARecordThatIsRefused() throws Exception {
    String topic = cluster.createTopic("picky");
    try (KafkaProducer<String, String> producer =
        cluster.javaProducer(Map.of("max.request.size", 8 << 20))) {
      producer.send(new ProducerRecord<>(topic, "a", "a1")).get();
      ProducerRecord<String, String> crowded = new ProducerRecord<>(topic, "a", "crowded");
      IntStream.range(0, 1001).forEach(i -> crowded.headers().add("h" + i, null));
      assertThatThrownBy(producer.send(crowded)::get).hasMessageContaining("1000 headers");
      assertThatThrownBy(producer.send(new ProducerRecord<>(topic, "a", "x".repeat(5 << 20)))::get)
          .hasMessageContaining("at most");
      producer.send(new ProducerRecord<>(topic, "a", "a2")).get();
    }

    assertThat(cluster.values(topic)).containsExactly("a1", "a2");
  }

  @Test
  void badBatchesAreRefusedWhole() throws IOException {
    String topic = cluster.createTopic("guarded");
    MemoryRecords damaged = batch(9, 0, "a1");
    damaged.buffer().put(damaged.sizeInBytes() - 2, (byte) 0);
    Header[] tooMany =
        Collections.nCopies(1001, new RecordHeader("h", new byte[0])).toArray(Header[]::new);
    SimpleRecord zeros = new SimpleRecord(new byte[500_000]);
    byte[] claimsTwoGigabytes = {-2, -1, -1, -1, 7};

    assertRefused(topic, damaged, Errors.CORRUPT_MESSAGE);
    assertRefused("no such name", batch(9, 0, "a1"), Errors.INVALID_TOPIC_EXCEPTION);
    assertRefused(
        topic,
        MemoryRecords.withRecords(RecordBatch.MAGIC_VALUE_V1, Compression.NONE, zeros),
        Errors.INVALID_RECORD);
    assertRefused(
        topic,
        MemoryRecords.withRecords(
            Compression.NONE, zeros, new SimpleRecord(0, new byte[0], new byte[0], tooMany)),
        Errors.INVALID_RECORD);
    for (String codec : List.of("gzip", "snappy", "lz4", "zstd")) {
      Compression compression = Compression.of(codec).build();
      SimpleRecord[] bomb = Collections.nCopies(40, zeros).toArray(SimpleRecord[]::new);
      assertRefused(topic, MemoryRecords.withRecords(compression, bomb), Errors.MESSAGE_TOO_LARGE);
    }
    assertRefused(topic, withBody(Compression.NONE, claimsTwoGigabytes), Errors.MESSAGE_TOO_LARGE);
    assertRefused(
        topic,
        withBody(Compression.snappy().build(), claimsTwoGigabytes),
        Errors.MESSAGE_TOO_LARGE);
    assertRefused(
        topic, withBody(Compression.gzip().build(), claimsTwoGigabytes), Errors.INVALID_RECORD);

    assertThat(cluster.values(topic)).isEmpty();
  }

  @Test
  void badFramesCloseOnlyTheirOwnConnection() throws IOException {
    String topic = cluster.createTopic("bystander");
    try (var bystander = new RawKafkaClient(cluster.listener(0))) {
      for (byte[] garbage :
          List.of(
              "GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8),
              new byte[] {-1, -1, -1, -1},
              new byte[] {0, 0, 0, 1, 0},
              new byte[] {0, 0, 0, 4, 99, 99, 0, 0})) {
        try (var client = new RawKafkaClient(cluster.listener(0))) {
          assertThat(client.write(garbage).isClosedByListener()).isTrue();
        }
      }
      try (var client = new RawKafkaClient(cluster.listener(0))) {
        client.produce(topic, Collections.nCopies(100_000, new PartitionProduceData()));
        assertThat(client.isClosedByListener()).isTrue();
      }

      assertThat(bystander.produce(topic, batch(10, 0, "a1")).answer()).isEqualTo(Errors.NONE);
    }
  }

  private void assertRefused(String topic, MemoryRecords records, Errors error) throws IOException {
    try (var client = new RawKafkaClient(cluster.listener(0))) {
      assertThat(client.produce(topic, records).answer()).isEqualTo(error);
      if (records.firstBatch().hasProducerId()) {
        assertThat(client.isClosedByListener()).isTrue();
      } else {
        assertThat(client.produce(topic, records).answer()).as("the next answer").isEqualTo(error);
      }
    }
  }

  /** A batch with a valid header and checksum around any bytes. */
  private static MemoryRecords withBody(Compression compression, byte[] body) {
    int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    ByteBuffer valid = MemoryRecords.withRecords(compression, new SimpleRecord(body)).buffer();
    ByteBuffer forged =
        ByteBuffer.allocate(headerBytes + body.length)
            .put(valid.slice(0, headerBytes))
            .put(body)
            .flip();
    forged.putInt(Records.SIZE_OFFSET, forged.limit() - Records.LOG_OVERHEAD);
    int checkedFrom = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(forged.array(), checkedFrom, forged.limit() - checkedFrom);
    return MemoryRecords.readableRecords(
        forged.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue()));
  }
}
