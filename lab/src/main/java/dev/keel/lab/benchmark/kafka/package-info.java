/**
 * Apache Kafka as a system under test, tuned to win within the workloads' fixed rules. {@link
 * dev.keel.lab.benchmark.kafka.KafkaTuning} holds every choice; the rest starts its servers and
 * drives its own Java clients.
 */
@NullMarked
package dev.keel.lab.benchmark.kafka;

import org.jspecify.annotations.NullMarked;
