package dev.keel.gateway.grpc;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Producer;
import dev.keel.client.Receipt;
import dev.keel.client.RecordId;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.produce.NameTerms;
import dev.keel.common.Done;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.gateway.api.PublishOutcome;
import dev.keel.gateway.api.PublishRequest;
import dev.keel.gateway.api.SharedProducer;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.SequenceRules;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.runtime.access.Principal;
import io.grpc.ServerCall;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.v1.ProduceRequest;
import keel.v1.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * One Produce call. Its requests are pipelined through one producer and answered in order. After a
 * failure it takes no more, and waits for those in flight to learn the outcome of them all.
 */
final class ProduceStream extends ServedCall<ProduceResponse> {
  private static final long MAX_IN_FLIGHT_BYTES = 8 << 20;

  private record InFlight(
      List<CompletableFuture<Receipt>> sends, CompletableFuture<Done> result, long bytes) {}

  private final InternalClient client;
  private final SharedProducer shared;
  private final MemoryBudget.Share share;
  private final Deque<InFlight> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private int maxRecordBytes;
  private @Nullable ProduceRequest expected;
  private @Nullable Producer named;
  private @Nullable Failure failure;

  /** Responses are matched to requests by their order, so none may follow a missing one. */
  private boolean skippedResponse;

  ProduceStream(
      ServerCall<RawRequest, ProduceResponse> call,
      Principal caller,
      CallResources resources,
      InternalClient client,
      SharedProducer shared) {
    super(call, caller, resources);
    this.client = client;
    this.shared = shared;
    this.share = resources.inFlight().share();
    resources.whenDone(
        client.clusterAdmin().view(),
        (view, thrown) -> {
          if (thrown == null) {
            maxRecordBytes = view.map().maxRecordBytes();
          } else {
            failure = GrpcErrors.failureOf(thrown).withOutcome(Outcome.REFUSED);
          }
          proceed();
        });
  }

  @Override
  void receive(RawRequest raw) {
    try {
      if (failure == null) {
        resources.requireMajority();
        byte[] bytes = raw.bytes();
        ProduceRequest message = RequestParser.parseProduce(bytes);
        caller.require(Permission.topic(Right.PRODUCE, message.getTopic()));
        caller.produceQuota().charge(bytes.length, System.nanoTime());
        publish(message);
      }
    } catch (KeelException refusal) {
      failure = Failure.of(refusal);
    }
    proceed();
  }

  @Override
  void proceed() {
    while (!inFlight.isEmpty() && inFlight.getFirst().result().isDone()) {
      answer(inFlight.removeFirst());
    }
    if (!isOpen()) {
      return;
    }
    if (failure == null && caller.isRevoked() && !hasNoMoreRequests()) {
      failure = Principal.REVOKED;
    }
    if (inFlight.isEmpty() && failure != null) {
      fail(failure);
    } else if (inFlight.isEmpty() && hasNoMoreRequests()) {
      succeed();
    } else if (failure == null
        && maxRecordBytes > 0
        && inFlightBytes < MAX_IN_FLIGHT_BYTES
        && !isThrottled(caller.produceQuota())) {
      requestNext();
    }
  }

  @Override
  void ended() {
    if (named != null) {
      named.close();
    }
  }

  private void publish(ProduceRequest message) {
    requireFollowsOn(message);
    var request =
        new PublishRequest(
            new TopicName(message.getTopic()).value(), RecordMessages.recordsOf(message), null);
    request.requireRecordsWithin(maxRecordBytes);
    Producer producer = producerFor(message);
    long bytes = request.memoryBytes();
    if (!share.resize(inFlightBytes + bytes)) {
      throw MemoryBudget.EXHAUSTED.toException();
    }
    inFlightBytes += bytes;
    var sends =
        request.records().stream().map(record -> producer.send(request.topic(), record)).toList();
    CompletableFuture<Done> result = PublishOutcome.on(sends);
    inFlight.add(new InFlight(sends, result, bytes));
    resources.whenDone(result, (done, thrown) -> proceed());
  }

  private void requireFollowsOn(ProduceRequest message) {
    if (message.getRecordsCount() == 0) {
      throw GrpcErrors.badRequest("'records' must not be empty.");
    }
    if (message.getProducer().isEmpty() == message.hasSequence()) {
      throw GrpcErrors.badRequest("'producer' and 'sequence' go together: give both or neither.");
    }
    if (!message.getTopicId().isEmpty() && !message.hasSequence()) {
      throw GrpcErrors.badRequest("'topic_id' needs a 'producer'.");
    }
    ProduceRequest.Builder head = message.toBuilder().clearRecords();
    if (expected != null && !expected.equals(head.build())) {
      throw GrpcErrors.badRequest(
          "A stream keeps its 'topic' and 'producer', and each 'sequence' follows on from the last request: open another stream.");
    }
    if (message.hasSequence()) {
      head.setSequence(message.getSequence() + message.getRecordsCount());
    }
    expected = head.build();
  }

  private Producer producerFor(ProduceRequest message) {
    if (!message.hasSequence()) {
      return shared.forTopic(message.getTopic());
    }
    if (named == null) {
      TopicId topic = topicIdOf(message);
      named =
          client.producer(
              PublishRequest.named(
                  SharedProducer.OPTIONS, message.getProducer(), message.getSequence()),
              new NameTerms(caller.owner(), new SequenceRules(true, topic, false)));
    }
    return named;
  }

  private static @Nullable TopicId topicIdOf(ProduceRequest message) {
    try {
      return message.getTopicId().isEmpty()
          ? null
          : new TopicId(Long.parseUnsignedLong(message.getTopicId(), 16));
    } catch (NumberFormatException malformed) {
      throw GrpcErrors.badRequest("'topic_id' must be the 'id' of a topic's description.");
    }
  }

  private void answer(InFlight request) {
    inFlightBytes -= request.bytes();
    share.resize(inFlightBytes);
    if (request.result().isCompletedExceptionally()) {
      Failure own = GrpcErrors.failureOf(request.result().exceptionNow());
      if (!skippedResponse) {
        skippedResponse = true;
        failure = own;
      } else if (!own.isRefusal()) {
        markUnknown();
      }
    } else if (skippedResponse) {
      markUnknown();
    } else if (isOpen()) {
      var response = ProduceResponse.newBuilder();
      request
          .sends()
          .forEach(send -> response.addIds(send.join().id().map(RecordId::toString).orElse("")));
      send(response.build());
    }
  }

  private void markUnknown() {
    failure = requireNonNull(failure).withOutcome(Outcome.UNKNOWN);
  }
}
