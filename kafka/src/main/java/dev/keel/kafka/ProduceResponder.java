package dev.keel.kafka;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.common.Done;
import dev.keel.common.KeelException;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.NameRules;
import dev.keel.runtime.access.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Stores one connection's batches. Those of an idempotent producer begin in the order of their
 * arrival, so that none is stored while its response would have to wait for one that has not begun.
 */
final class ProduceResponder {
  /** The listener's memory budget bounds the buffer, and refuses whole batches. */
  static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withTimeout(Duration.ofSeconds(8)).withBufferBytes(Long.MAX_VALUE);

  private static final long HEAP_BYTES_PER_STREAM = 2 << 10;

  private record StreamId(long producerId, String topic, int partition)
      implements Comparable<StreamId> {
    private static final Comparator<StreamId> ORDER =
        Comparator.comparingLong(StreamId::producerId)
            .thenComparing(StreamId::topic)
            .thenComparingInt(StreamId::partition);

    /** Keeps a map fast, though a client chooses ids whose hashes collide. */
    @Override
    public int compareTo(StreamId other) {
      return ORDER.compare(this, other);
    }

    /** Kafka numbers each partition's records apart, as Keel does each topic's. */
    String producerName() {
      return "kafka/" + producerId + "/" + partition;
    }
  }

  private final ConnectionContext context;
  private final int maxRecordBytes;
  private final MetadataResponder metadata;
  private final MemoryBudget.Share streamsShare;
  private final Map<StreamId, PartitionStream> streams = new HashMap<>();
  private final Map<String, Producer> unnumbered = new HashMap<>();
  private final PartitionerCheck partitionerCheck = new PartitionerCheck();
  private CompletableFuture<?> lastBegun = CompletableFuture.completedFuture(Done.DONE);

  ProduceResponder(
      ConnectionContext context,
      int maxRecordBytes,
      MetadataResponder metadata,
      MemoryBudget streamsBudget) {
    this.streamsShare = streamsBudget.share();
    this.context = context;
    this.maxRecordBytes = maxRecordBytes;
    this.metadata = metadata;
  }

  /** Whatever {@code acks} asks for, an acknowledgment means that a majority has flushed. */
  CompletableFuture<ProduceResponseData> produce(
      ProduceRequestData request, short version, Principal caller, KafkaExchange exchange) {
    if (request.topicData().isEmpty()) {
      return CompletableFuture.completedFuture(KafkaRefusals.ofEmptyProduce());
    }
    ProduceResponseData response = new ProduceResponseData();
    BatchDecoder decoder = new BatchDecoder(maxRecordBytes);
    List<CompletableFuture<?>> batches = new ArrayList<>();
    List<TopicProduceResponse> topics = new ArrayList<>();
    var joint = new JointBatches(request, version);
    boolean fromOldSarama = false;
    for (TopicProduceData topic : request.topicData()) {
      TopicProduceResponse topicResponse = new TopicProduceResponse().setName(topic.name());
      topics.add(topicResponse);
      for (PartitionProduceData partition : topic.partitionData()) {
        // Keel has no offsets. Without a log start, UNKNOWN_PRODUCER_ID would only be retried.
        var result =
            new PartitionProduceResponse()
                .setIndex(partition.index())
                .setBaseOffset(-1)
                .setLogStartOffset(0);
        topicResponse.partitionResponses().add(result);
        try {
          authorize(caller, topic.name());
          DecodedBatch batch = decode(topic.name(), partition, decoder);
          fromOldSarama = OldSarama.hasSent(batch, version);
          if (!exchange.reserve(batch.heapBytes())) {
            throw new NotEnoughReplicasException(MemoryBudget.EXHAUSTED.message());
          }
          caller.produceQuota().charge(batch.uncompressedBytes(), System.nanoTime());
          batches.add(store(topic.name(), batch, fromOldSarama, joint, caller, result, exchange));
        } catch (ApiException refusal) {
          result
              .setErrorCode(Errors.forException(refusal).code())
              .setErrorMessage(refusal.getMessage());
          exchange.markLast();
        }
      }
    }
    joint.seal();
    TopicAliases.fill(
        response.responses(), topics, TopicProduceResponse::name, TopicProduceResponse::setName);
    CompletableFuture<?> answered =
        CompletableFuture.allOf(batches.toArray(CompletableFuture<?>[]::new));
    if (fromOldSarama) {
      answered = answered.thenRun(() -> OldSarama.replaceRetriableErrors(topics, exchange));
    }
    return answered.thenApply(done -> response);
  }

  /** Records that were sent carry on. */
  void close() {
    streams.values().forEach(PartitionStream::close);
    unnumbered.values().forEach(Producer::close);
    streamsShare.release();
  }

  private static void authorize(Principal caller, String topic) {
    Failure refusal = caller.refusalOf(Permission.topic(Right.PRODUCE, topic));
    if (refusal != null) {
      throw new TopicAuthorizationException(refusal.message());
    }
  }

  private DecodedBatch decode(String topic, PartitionProduceData partition, BatchDecoder decoder) {
    try {
      NameRules.requireTopic(topic);
    } catch (KeelException badName) {
      throw new InvalidTopicException(badName.getMessage());
    }
    if (partition.index() < 0 || partition.index() >= metadata.partitionsOf(topic)) {
      throw new UnknownTopicOrPartitionException(
          "The listener does not show that partition: see --kafka-partitions.");
    }
    DecodedBatch batch = decoder.decode((MemoryRecords) partition.records());
    if (metadata.partitionsOf(topic) > 1) {
      if (batch.records().stream().anyMatch(record -> record.key().length() == 0)) {
        // Producers spread such records over the partitions, and Keel would store them as one key.
        throw new InvalidRecordException(
            "A record needs a key to keep its order, since this topic shows several partitions.");
      }
      partitionerCheck.check(topic, partition.index(), batch.records());
    }
    return batch;
  }

  private CompletableFuture<?> store(
      String topic,
      DecodedBatch batch,
      boolean gapIsFinal,
      JointBatches joint,
      Principal caller,
      PartitionProduceResponse result,
      KafkaExchange exchange) {
    CompletableFuture<?> stored =
        batch.isIdempotent()
            ? storeOnce(
                new StreamId(batch.producerId(), topic, result.index()),
                batch,
                gapIsFinal,
                joint,
                caller)
            : batch.sendWith(unnumberedProducerOf(topic), topic);
    return stored.exceptionally(
        thrown -> {
          Errors error = KafkaErrors.ofProduce(thrown);
          result
              .setErrorCode(error.code())
              .setErrorMessage(KafkaErrors.causeOf(thrown).getMessage());
          if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
            metadata.forget(topic);
            if (batch.isIdempotent()) {
              exchange.markLast();
            }
          }
          return null;
        });
  }

  private CompletableFuture<Done> storeOnce(
      StreamId id, DecodedBatch batch, boolean gapIsFinal, JointBatches joint, Principal caller) {
    if (!streams.containsKey(id)) {
      reserveStream();
    }
    PartitionStream.Progress progress =
        streams
            .computeIfAbsent(
                id,
                unused ->
                    new PartitionStream(
                        context,
                        metadata.listenerId(),
                        id.topic(),
                        id.producerName(),
                        caller.owner()))
            .store(batch, gapIsFinal, lastBegun, joint);
    lastBegun = progress.begun();
    return progress.acknowledged();
  }

  private Producer unnumberedProducerOf(String topic) {
    if (!unnumbered.containsKey(topic)) {
      reserveStream();
    }
    return unnumbered.computeIfAbsent(topic, unused -> context.client().producer(OPTIONS));
  }

  private void reserveStream() {
    if (!streamsShare.resize((streams.size() + unnumbered.size() + 1) * HEAP_BYTES_PER_STREAM)) {
      throw new NotEnoughReplicasException("The listener has too many producers and topics.");
    }
  }
}
