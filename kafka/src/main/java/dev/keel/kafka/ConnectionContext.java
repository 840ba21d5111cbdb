package dev.keel.kafka;

import dev.keel.client.internal.InternalClient;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** What one connection's produces need. {@code thread} owns all their state. */
record ConnectionContext(
    InternalClient client, Executor thread, LongSupplier nanoTime, KafkaRefusalLog refusals) {}
