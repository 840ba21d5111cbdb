package dev.keel.lab.benchmark.kafka;

import dev.keel.lab.benchmark.system.SystemClients;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Reads every partition of a topic from its start to its end, outside any group. */
final class TopicScanner {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private TopicScanner() {}

  static void read(Map<String, Object> settings, String topic, SystemClients.Sink sink) {
    var consumer =
        new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer());
    try {
      var partitions =
          consumer.partitionsFor(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      var ends = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(p -> consumer.position(p) < ends.getOrDefault(p, 0L))) {
        var records = consumer.poll(PATIENCE);
        if (records.isEmpty()) {
          throw new IllegalStateException("Kafka gave no more of " + topic + " before its end");
        }
        records.forEach(record -> sink.accept(topic, record.key(), record.value()));
      }
    } finally {
      // A gentler close would wait for the fetch that is parked at the end of the log.
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }
}
