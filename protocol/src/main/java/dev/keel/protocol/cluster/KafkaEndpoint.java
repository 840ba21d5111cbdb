package dev.keel.protocol.cluster;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Map;

/**
 * A broker's listener for Kafka's producers.
 *
 * @param partitions for each topic that it was told to show with several partitions, how many
 */
public record KafkaEndpoint(Address address, Map<String, Integer> partitions) {
  public static final int NODE_ID_BITS = 30;

  /** librdkafka drops a node's connection, and backs off, whenever its address changes. */
  public static int nodeIdOf(Address listener) {
    return (int)
        (Hashing.xxh3_64().hashCharsToLong(listener.toString()) >>> (Long.SIZE - NODE_ID_BITS));
  }

  public int partitionsOf(String topic) {
    return partitions.getOrDefault(topic, 1);
  }
}
