package dev.keel.lab.cluster.process.kafka;

import dev.keel.client.KeelClient;
import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A dev cluster that is written through its Kafka listeners, and read with Keel's client. */
final class KafkaTestCluster implements AutoCloseable {
  /** Debian's packages are seen only by Debian's interpreter. */
  static final String PYTHON = "/usr/bin/python3";

  /** The topics that show eight partitions. */
  static final String JAVA_PARTITIONED = "java-partitioned";

  static final String PYTHON_PARTITIONED = "python-partitioned";

  private final DevClusterFixture brokers =
      DevClusterFixture.start(
          3, Map.of("KEEL_KAFKA_PARTITIONS", JAVA_PARTITIONED + "=8," + PYTHON_PARTITIONED + "=8"));
  private final KeelClient keel = KeelClient.connect(brokers.servers());

  DevClusterFixture brokers() {
    return brokers;
  }

  KeelClient keel() {
    return keel;
  }

  String listener(int broker) {
    return brokers.kafka(broker);
  }

  String createTopic(String topic) {
    return keel.admin().createTopic(topic, TopicSettings.DEFAULT.withMinRanges(4)).join().name();
  }

  TestProcess start(String... command) {
    return brokers.sandbox().start(Map.of(), List.of(command));
  }

  TestProcess kcat(String... arguments) {
    return start(
        Stream.concat(Stream.of("kcat", "-b", listener(0)), Stream.of(arguments))
            .toArray(String[]::new));
  }

  /** It is told of the first listener alone. */
  KafkaProducer<String, String> javaProducer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", listener(0));
    return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
  }

  /** Everything that the topic holds. A new reader's poll is empty only once it is at the end. */
  List<ReadRecord> read(String topic) {
    List<ReadRecord> records = new ArrayList<>();
    try (Reader reader = keel.read(topic, Start.EARLIEST).join()) {
      boolean more = true;
      while (more) {
        more = records.addAll(reader.poll(10_000, Duration.ZERO).join().records());
      }
    }
    return records;
  }

  List<String> values(String topic) {
    return read(topic).stream().map(record -> record.value().toUtf8()).toList();
  }

  @Override
  public void close() {
    try (brokers) {
      keel.close();
    }
  }
}
