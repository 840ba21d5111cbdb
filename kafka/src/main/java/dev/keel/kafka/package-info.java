/**
 * The listener that speaks the producing half of Kafka's protocol, on top of the client. Each topic
 * is shown as one partition, led by one of the listeners. Start at {@link
 * dev.keel.kafka.KafkaListener}.
 */
@NullMarked
package dev.keel.kafka;

import org.jspecify.annotations.NullMarked;
