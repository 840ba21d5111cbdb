package dev.keel.kafka;

import dev.keel.client.ProducerOptions;
import dev.keel.common.KeelException;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.NameRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequiredAcksException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** Answers one connection's produce requests: it checks each batch, and stores or refuses it. */
final class ProduceResponder {
  /** The listener's memory budget bounds the buffer, and refuses whole batches. */
  static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withTimeout(Duration.ofSeconds(8)).withBufferBytes(Long.MAX_VALUE);

  private final KafkaRefusalLog refusals;
  private final int maxRecordBytes;
  private final MetadataResponder metadata;
  private final ConnectionStreams streams;
  private final PartitionerCheck partitionerCheck = new PartitionerCheck();

  ProduceResponder(
      ConnectionContext context,
      int maxRecordBytes,
      MetadataResponder metadata,
      MemoryBudget streamsBudget) {
    this.refusals = context.refusals();
    this.maxRecordBytes = maxRecordBytes;
    this.metadata = metadata;
    this.streams = new ConnectionStreams(context, metadata.listenerId(), streamsBudget);
  }

  /** Whatever {@code acks} asks for, an acknowledgment means that a majority has flushed. */
  CompletableFuture<ProduceResponseData> produce(
      ProduceRequestData request, short version, Caller caller, KafkaExchange exchange) {
    if (request.topicData().isEmpty()) {
      return CompletableFuture.completedFuture(
          KafkaRefusals.ofEmptyProduce(caller.clientId(), refusals));
    }
    return new Call(request, version, caller, exchange).answer();
  }

  /** Records that were sent carry on. */
  void close() {
    streams.close();
  }

  /** One request, with what its batches share. */
  private final class Call {
    private final ProduceRequestData request;
    private final short version;
    private final Caller caller;
    private final KafkaExchange exchange;
    private final JointBatches joint;
    private final BatchDecoder decoder = new BatchDecoder(maxRecordBytes);
    private boolean fromOldSarama;

    Call(ProduceRequestData request, short version, Caller caller, KafkaExchange exchange) {
      this.request = request;
      this.version = version;
      this.caller = caller;
      this.exchange = exchange;
      this.joint = new JointBatches(request, version);
    }

    CompletableFuture<ProduceResponseData> answer() {
      List<CompletableFuture<?>> batches = new ArrayList<>();
      List<TopicProduceResponse> topics = new ArrayList<>();
      for (TopicProduceData topic : request.topicData()) {
        topics.add(new TopicProduceResponse().setName(topic.name()));
        for (PartitionProduceData partition : topic.partitionData()) {
          // Keel has no offsets. Without a log start, UNKNOWN_PRODUCER_ID would only be retried.
          var result =
              new PartitionProduceResponse()
                  .setIndex(partition.index())
                  .setBaseOffset(-1)
                  .setLogStartOffset(0);
          topics.getLast().partitionResponses().add(result);
          batches.add(storeOrRefuse(topic.name(), (MemoryRecords) partition.records(), result));
        }
      }
      joint.seal();
      ProduceResponseData response = new ProduceResponseData();
      TopicAliases.fill(
          response.responses(), topics, TopicProduceResponse::name, TopicProduceResponse::setName);
      CompletableFuture<?> answered =
          CompletableFuture.allOf(batches.toArray(CompletableFuture<?>[]::new));
      if (fromOldSarama) {
        answered = answered.thenRun(() -> OldSarama.replaceRetriableErrors(topics, exchange));
      }
      return answered.thenApply(done -> response);
    }

    private CompletableFuture<?> storeOrRefuse(
        String topic, @Nullable MemoryRecords records, PartitionProduceResponse result) {
      try {
        check(topic, result.index());
        return store(topic, decode(topic, records, result), result);
      } catch (ApiException refusal) {
        refuse(topic, result, Errors.forException(refusal), refusal);
        // A close throws away the requests behind this one. That is right only if they would leave
        // a
        // gap in the numbers, or overtake a batch that merely has to wait for room.
        if (BatchDecoder.isIdempotent(records) || refusal instanceof NotEnoughReplicasException) {
          exchange.markLast();
        }
        return CompletableFuture.completedFuture(result);
      }
    }

    private void check(String topic, int partition) {
      Failure denial = caller.principal().refusalOf(Permission.topic(Right.PRODUCE, topic));
      if (denial != null) {
        throw new TopicAuthorizationException(denial.message());
      }
      try {
        NameRules.requireTopic(topic);
      } catch (KeelException badName) {
        throw new InvalidTopicException(badName.getMessage());
      }
      if (partition < 0 || partition >= metadata.partitionsOf(topic)) {
        if (request.acks() == 0) {
          exchange.markLast(); // Only that makes such a producer ask for the partitions again.
        }
        throw new UnknownTopicOrPartitionException(
            "The listener does not show that partition: see --kafka-partitions.");
      }
      if (Math.abs(request.acks()) > 1) {
        throw new InvalidRequiredAcksException("Set acks to 0, 1 or all.");
      }
    }

    private DecodedBatch decode(
        String topic, @Nullable MemoryRecords records, PartitionProduceResponse result) {
      boolean partitioned = metadata.partitionsOf(topic) > 1;
      // An answer speaks for the whole batch. Where there is none, the good records can be stored.
      boolean skipsBadRecords = request.acks() == 0 && !BatchDecoder.isIdempotent(records);
      DecodedBatch batch =
          decoder.decode(
              records,
              partitioned,
              (refusal, index) -> {
                if (skipsBadRecords) {
                  log("a record", topic, Errors.forException(refusal), refusal);
                  return;
                }
                if (refusal instanceof InvalidRecordException) {
                  result
                      .recordErrors()
                      .add(
                          new BatchIndexAndErrorMessage()
                              .setBatchIndex(index)
                              .setBatchIndexErrorMessage(refusal.getMessage()));
                }
                throw refusal;
              });
      if (partitioned) {
        partitionerCheck.check(topic, result.index(), batch.records());
      }
      return batch;
    }

    private CompletableFuture<?> store(
        String topic, DecodedBatch batch, PartitionProduceResponse result) {
      fromOldSarama = OldSarama.hasSent(batch, version);
      if (!exchange.reserve(batch.heapBytes())) {
        throw new NotEnoughReplicasException(MemoryBudget.EXHAUSTED.message());
      }
      caller.principal().produceQuota().charge(batch.uncompressedBytes(), System.nanoTime());
      CompletableFuture<Long> stored =
          batch.isIdempotent()
              ? streams.storeOnce(topic, result.index(), batch, fromOldSarama, joint, caller)
              : streams.storePlain(topic, batch, caller);
      return stored
          .thenAccept(result::setLogAppendTimeMs)
          .exceptionally(
              thrown -> {
                Errors error = KafkaErrors.ofProduce(thrown);
                refuse(topic, result, error, KafkaErrors.causeOf(thrown));
                if (KafkaErrors.isFromFormerLeader(thrown)) {
                  sendToLeader();
                } else if (batch.isIdempotent() && error == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
                  exchange.markLast();
                }
                return null;
              });
    }

    /**
     * The connection can store nothing more for that topic. Only its end tells a producer with
     * {@code acks=0}. Another would not know whether its unanswered batches are stored.
     */
    private void sendToLeader() {
      if (request.acks() == 0) {
        exchange.markLast();
      } else {
        exchange.markEndsSoon();
      }
    }

    private void refuse(
        String topic, PartitionProduceResponse result, Errors error, Throwable cause) {
      result.setErrorCode(error.code()).setErrorMessage(cause.getMessage());
      log("a batch", topic, error, cause);
    }

    private void log(String what, String topic, Errors error, Throwable cause) {
      refusals.refused(
          what + " for topic '" + topic + "'",
          caller.clientId(),
          error,
          String.valueOf(cause.getMessage()));
    }
  }
}
