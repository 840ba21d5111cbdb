package dev.keel.kafka;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns once if a connection sends one key to two partitions. Kafka's producers keep order only
 * within a partition, so that key's records can overtake each other. It follows the connection's
 * first keys only. It refuses nothing, since the producer would then discard the batch.
 */
final class PartitionerCheck {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaListener.class);
  private static final int SAMPLED_KEYS = 32;

  private record SampledKey(String topic, long hash) {}

  private final Map<SampledKey, Integer> partitions = new HashMap<>();
  private boolean warned;

  void check(String topic, int partition, List<NewRecord> records) {
    for (int i = 0; i < records.size() && !warned; i++) {
      var key = new SampledKey(topic, hashOf(records.get(i).key()));
      Integer earlier =
          partitions.size() < SAMPLED_KEYS
              ? partitions.putIfAbsent(key, partition)
              : partitions.get(key);
      if (earlier != null && earlier != partition) {
        warned = true;
        LOG.warn(
            "A Kafka producer sent one key of topic {} to partitions {} and {}, so its records may"
                + " be out of order. Have it partition by key.",
            topic,
            earlier,
            partition);
      }
    }
  }

  /** The 32 bits that place a key in a range would collide within minutes of unique keys. */
  private static long hashOf(Bytes key) {
    return Hashing.xxh3_64().hashBytesToLong(key.array(), key.offset(), key.length());
  }
}
