package dev.keel.lab.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Measures Kafka's Java producer, with records of 256 B and otherwise its default settings, which
 * include idempotence. Its arguments are a listener's address, a topic, the number of records and
 * {@code batch.size}.
 */
public final class KafkaListenerThroughput {
  private static final int KEYS = 1000;

  private KafkaListenerThroughput() {}

  public static void main(String[] arguments) {
    String topic = arguments[1];
    int records = Integer.parseInt(arguments[2]);
    Map<String, Object> settings =
        Map.of("bootstrap.servers", arguments[0], "batch.size", arguments[3]);
    byte[][] values = new byte[KEYS][256];
    for (byte[] value : values) {
      ThreadLocalRandom.current().nextBytes(value);
    }
    AtomicReference<Exception> failure = new AtomicReference<>();
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      int partitions = producer.partitionsFor(topic).size();
      long began = System.nanoTime();
      for (int i = 0; i < records; i++) {
        byte[] key = ("ship-" + i % KEYS).getBytes(UTF_8);
        var unused =
            producer.send(
                new ProducerRecord<>(topic, key, values[i % KEYS]),
                (stored, thrown) -> {
                  if (thrown != null) {
                    failure.set(thrown);
                  }
                });
      }
      producer.flush();
      double seconds = (System.nanoTime() - began) / 1e9;
      if (failure.get() != null) {
        throw new IllegalStateException("A record was not stored.", failure.get());
      }
      System.out.printf(
          "acknowledged %.0f records/s; partitions %d, %.0f records and %.1f ms a request%n",
          records / seconds,
          partitions,
          metric(producer, "records-per-request-avg"),
          metric(producer, "request-latency-avg"));
    }
  }

  private static double metric(KafkaProducer<?, ?> producer, String name) {
    return (double)
        producer.metrics().values().stream()
            .filter(metric -> metric.metricName().group().equals("producer-metrics"))
            .filter(metric -> metric.metricName().name().equals(name))
            .findFirst()
            .orElseThrow()
            .metricValue();
  }
}
