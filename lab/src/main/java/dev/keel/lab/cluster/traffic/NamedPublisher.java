package dev.keel.lab.cluster.traffic;

import static java.util.Objects.requireNonNull;

import dev.keel.client.KeelClient;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.common.Done;
import dev.keel.common.NewRecord;
import dev.keel.gateway.api.PublishOutcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Publishes as a gateway does, with a new named producer for each request. */
record NamedPublisher(KeelClient keel, Duration timeout) implements ExternalPublisher {
  @Override
  public CompletableFuture<Done> post(
      String topic, List<NewRecord> records, @Nullable Numbering numbering) {
    ProducerOptions options =
        ProducerOptions.DEFAULT
            .withTimeout(timeout)
            .named(requireNonNull(numbering).producer(), numbering.sequence());
    try (Producer producer = keel.producer(options)) {
      return PublishOutcome.on(
          records.stream().map(record -> producer.send(topic, record)).toList());
    }
  }
}
