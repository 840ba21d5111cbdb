package dev.keel.protocol.cluster;

import java.util.Map;

/**
 * A broker's listener for Kafka's producers.
 *
 * @param partitions for each topic that it was told to show with several partitions, how many
 */
public record KafkaEndpoint(Address address, Map<String, Integer> partitions) {
  public int partitionsOf(String topic) {
    return partitions.getOrDefault(topic, 1);
  }
}
