package dev.keel.gateway.api;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.produce.KeelProducer;
import dev.keel.client.internal.produce.NameTerms;
import dev.keel.common.Done;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.SequenceRules;
import dev.keel.runtime.HeapShare;
import dev.keel.runtime.access.ByteQuota;
import dev.keel.runtime.access.Principal;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Publishes records. */
final class PublishEndpoint {
  private static final long MAX_IN_FLIGHT_BYTES = 128 << 20;

  private final InternalClient client;
  private final Executor thread;
  private final MemoryBudget inFlight = new MemoryBudget(HeapShare.of(MAX_IN_FLIGHT_BYTES));
  private final SharedProducer shared;

  PublishEndpoint(InternalClient client, Executor thread) {
    this.client = client;
    this.thread = thread;
    this.shared = new SharedProducer(client);
  }

  PendingResponse publish(RoutedRequest request) {
    ByteQuota quota = request.caller().produceQuota();
    HttpQuotas.requireWithin(quota);
    quota.charge(request.body().length(), System.nanoTime());
    PublishRequest publishRequest = PublishRequest.in(request, SharedProducer.OPTIONS);
    MemoryBudget.Share share = inFlight.share();
    if (!share.resize(publishRequest.memoryBytes())) {
      throw MemoryBudget.EXHAUSTED.toException();
    }
    return PendingResponse.changing(
        client
            .clusterAdmin()
            .view()
            .exceptionally(PublishEndpoint::nothingWasSent)
            .thenComposeAsync(
                view -> send(publishRequest, request.caller(), view.map().maxRecordBytes()), thread)
            .whenCompleteAsync((done, thrown) -> share.release(), thread)
            .thenApply(done -> Map.of("count", publishRequest.records().size())));
  }

  private static ClusterView nothingWasSent(Throwable thrown) {
    throw Failure.of((KeelException) thrown).withOutcome(Outcome.REFUSED).toException();
  }

  private CompletableFuture<Done> send(
      PublishRequest publishRequest, Principal caller, int maxRecordBytes) {
    publishRequest.requireRecordsWithin(maxRecordBytes);
    ProducerOptions idempotentOptions = publishRequest.idempotentOptions();
    if (idempotentOptions == null) {
      return sendWith(shared.forTopic(publishRequest.topic()), publishRequest);
    }
    NameTerms terms = new NameTerms(caller.owner(), SequenceRules.DEFAULT);
    try (KeelProducer named = client.producer(idempotentOptions, terms)) {
      // The report comes first, or the caller's next request would seem to skip numbers. The
      // records are stored even if it fails.
      return sendWith(named, publishRequest)
          .thenCompose(
              stored -> named.report(publishRequest.topic()).exceptionally(thrown -> stored));
    }
  }

  private static CompletableFuture<Done> sendWith(
      Producer producer, PublishRequest publishRequest) {
    return PublishOutcome.on(
        publishRequest.records().stream()
            .map(record -> producer.send(publishRequest.topic(), record))
            .toList());
  }
}
