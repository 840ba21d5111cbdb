package dev.keel.kafka;

import dev.keel.protocol.cluster.Address;
import java.util.List;
import java.util.Map;

/**
 * The addresses of a Kafka listener, and the partitions that it shows.
 *
 * @param advertised where producers reach this listener
 * @param seeds listeners to which a producer can turn when this one fails
 * @param partitions for each topic that shows more than one partition, how many
 */
public record KafkaListenerSettings(
    Address listen, Address advertised, List<Address> seeds, Map<String, Integer> partitions) {
  /** Each partition that a producer uses takes one of the names that a range accepts in a day. */
  public static final int MAX_PARTITIONS = 64;

  int partitionsOf(String topic) {
    return partitions.getOrDefault(topic, 1);
  }
}
