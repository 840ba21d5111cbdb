package dev.keel.gateway.api;

import dev.keel.client.KeelClient;
import dev.keel.client.produce.Producer;
import dev.keel.client.produce.ProducerOptions;
import dev.keel.gateway.http.Allowance;
import dev.keel.gateway.http.Request;
import dev.keel.gateway.http.Work;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.KeelException;
import dev.keel.protocol.result.Outcome;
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
final class Publishing {
  /**
   * The buffer is never full, as that could refuse half of a request. The allowance refuses all.
   */
  private static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withTimeout(Duration.ofSeconds(8)).withBufferBytes(Long.MAX_VALUE);

  private static final long MAX_UNSETTLED_BYTES = 128 << 20;

  /** A producer remembers each name that it has tried, so it is replaced after this many. */
  private static final int MAX_TOPICS_TRIED = 50_000;

  private final KeelClient client;
  private final Executor thread;
  private final Allowance unsettled = new Allowance(MAX_UNSETTLED_BYTES);
  private final Set<String> topicsTried = new HashSet<>();
  private Producer shared;

  Publishing(KeelClient client, Executor thread) {
    this.client = client;
    this.thread = thread;
    this.shared = client.producer(OPTIONS);
  }

  Work publish(Request request) {
    Publication publication = Publication.in(request, OPTIONS);
    Allowance.Share share = unsettled.share();
    if (!share.resize(publication.weight())) {
      throw new KeelException(Allowance.SPENT);
    }
    return Work.changing(
        client
            .admin()
            .view()
            .exceptionally(Publishing::nothingWasSent)
            .thenComposeAsync(view -> send(publication, view.map().maxRecordBytes()), thread)
            .whenCompleteAsync((done, thrown) -> share.release(), thread)
            .thenApply(done -> Map.of("count", publication.records().size())));
  }

  private static ClusterView nothingWasSent(Throwable thrown) {
    throw new KeelException(((KeelException) thrown).failure().withOutcome(Outcome.REFUSED));
  }

  private CompletableFuture<Done> send(Publication publication, int maxRecordBytes) {
    publication.requireRecordsWithin(maxRecordBytes);
    ProducerOptions numbering = publication.numbering();
    if (numbering == null) {
      return sendWith(sharedFor(publication.topic()), publication);
    }
    try (Producer named = client.producer(numbering)) {
      return sendWith(named, publication);
    }
  }

  private static CompletableFuture<Done> sendWith(Producer producer, Publication publication) {
    return Verdict.on(
        publication.records().stream()
            .map(record -> producer.send(publication.topic(), record))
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
