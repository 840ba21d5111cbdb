package dev.keel.kafka;

import dev.keel.protocol.cluster.Address;
import java.util.List;

/**
 * The addresses of a Kafka listener.
 *
 * @param advertised where producers reach this listener
 * @param seeds listeners to which a producer can turn when this one fails
 */
public record KafkaListenerSettings(Address listen, Address advertised, List<Address> seeds) {}
