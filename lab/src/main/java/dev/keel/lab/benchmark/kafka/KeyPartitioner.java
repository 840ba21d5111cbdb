package dev.keel.lab.benchmark.kafka;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;

/**
 * Places a key as Kafka does by default, and counts the records for each broker, which no metric
 * does. It is public because the producer makes it by reflection.
 */
public final class KeyPartitioner implements Partitioner {
  static final String COUNTED =
      "each record once, for the broker that led its partition when the producer was given it";

  /** The setting that carries the counts, a {@code LongAdder} for each broker. */
  static final String COUNTS = "keel.records.sent";

  private LongAdder[] counts = {};

  @Override
  public void configure(Map<String, ?> settings) {
    counts = (LongAdder[]) Objects.requireNonNull(settings.get(COUNTS));
  }

  @Override
  public int partition(
      String topic, Object key, byte[] keyBytes, Object value, byte[] valueBytes, Cluster cluster) {
    int partition =
        Utils.toPositive(Utils.murmur2(keyBytes)) % cluster.partitionCountForTopic(topic);
    Node leader = cluster.leaderFor(new TopicPartition(topic, partition));
    if (leader != null && leader.id() >= 0 && leader.id() < counts.length) {
      counts[leader.id()].increment();
    }
    return partition;
  }

  @Override
  public void close() {}
}
