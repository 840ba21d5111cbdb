package dev.keel.gateway.api;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Done;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.result.Failure;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Publishes records. Requests that name no producer share one, so they are batched together, and
 * cost each range one entry in its table of producers rather than one for each request.
 */
final class PublishEndpoint {
  /**
   * The buffer is unbounded, since a full one could refuse half of a request. The memory budget
   * refuses whole requests.
   */
  private static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withTimeout(Duration.ofSeconds(8)).withBufferBytes(Long.MAX_VALUE);

  private static final long MAX_IN_FLIGHT_BYTES = 128 << 20;

  /** A producer remembers each topic name that it has tried, so it is replaced after this many. */
  private static final int MAX_TOPICS_TRIED = 50_000;

  private final InternalClient client;
  private final Executor thread;
  private final MemoryBudget inFlight = new MemoryBudget(MAX_IN_FLIGHT_BYTES);
  private final Set<String> topicsTried = new HashSet<>();
  private Producer shared;

  PublishEndpoint(InternalClient client, Executor thread) {
    this.client = client;
    this.thread = thread;
    this.shared = client.producer(OPTIONS);
  }

  PendingResponse publish(RoutedRequest request) {
    PublishRequest publishRequest = PublishRequest.in(request, OPTIONS);
    MemoryBudget.Share share = inFlight.share();
    if (!share.resize(publishRequest.memoryBytes())) {
      throw MemoryBudget.EXHAUSTED.toException();
    }
    return PendingResponse.changing(
        client
            .clusterAdmin()
            .view()
            .exceptionally(PublishEndpoint::nothingWasSent)
            .thenComposeAsync(view -> send(publishRequest, view.map().maxRecordBytes()), thread)
            .whenCompleteAsync((done, thrown) -> share.release(), thread)
            .thenApply(done -> Map.of("count", publishRequest.records().size())));
  }

  private static ClusterView nothingWasSent(Throwable thrown) {
    throw Failure.of((KeelException) thrown).withOutcome(Outcome.REFUSED).toException();
  }

  private CompletableFuture<Done> send(PublishRequest publishRequest, int maxRecordBytes) {
    publishRequest.requireRecordsWithin(maxRecordBytes);
    ProducerOptions idempotentOptions = publishRequest.idempotentOptions();
    if (idempotentOptions == null) {
      return sendWith(sharedFor(publishRequest.topic()), publishRequest);
    }
    try (Producer named = client.producer(idempotentOptions)) {
      return sendWith(named, publishRequest);
    }
  }

  private static CompletableFuture<Done> sendWith(
      Producer producer, PublishRequest publishRequest) {
    return PublishOutcome.on(
        publishRequest.records().stream()
            .map(record -> producer.send(publishRequest.topic(), record))
            .toList());
  }

  private Producer sharedFor(String topic) {
    if (topicsTried.size() == MAX_TOPICS_TRIED) {
      topicsTried.clear();
      shared.close();
      shared = client.producer(OPTIONS);
    }
    topicsTried.add(topic);
    return shared;
  }
}
