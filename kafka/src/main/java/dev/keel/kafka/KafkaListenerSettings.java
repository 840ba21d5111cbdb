package dev.keel.kafka;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.KafkaEndpoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The addresses of a Kafka listener, and the partitions that it shows.
 *
 * @param advertised where producers reach this listener
 * @param seeds listeners that a producer can ask when its leader fails. If there are none, any
 *     three
 * @param partitions for each topic that shows more than one partition, how many
 */
public record KafkaListenerSettings(
    Address listen, Address advertised, List<Address> seeds, Map<String, Integer> partitions) {
  /** Each partition that a producer uses takes one of the names that a range accepts in a day. */
  public static final int MAX_PARTITIONS = 64;

  /** What the roster tells the other listeners. */
  public KafkaEndpoint endpoint() {
    return new KafkaEndpoint(advertised, new TreeMap<>(partitions));
  }
}
