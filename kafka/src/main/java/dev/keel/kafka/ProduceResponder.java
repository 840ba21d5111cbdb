package dev.keel.kafka;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.KeelException;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.NameRules;
import dev.keel.runtime.access.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownProducerIdException;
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
 * Stores one connection's batches. For each partition, an idempotent Kafka producer becomes a named
 * Keel producer with the same sequence numbers, so the writers drop its resends, whichever listener
 * they come through.
 *
 * <p>A writer drops every number below the highest that it has stored. So no batch may follow one
 * that failed: the connection closes after that response, and the producer resends in order.
 */
final class ProduceResponder {
  /** The listener's memory budget bounds the buffer, and refuses whole batches. */
  private static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withTimeout(Duration.ofSeconds(8)).withBufferBytes(Long.MAX_VALUE);

  private static final long HEAP_BYTES_PER_STREAM = 2 << 10;

  /** All batches without a producer id, of one partition, are one stream too. */
  private record StreamId(long producerId, short epoch, String topic, int partition) {
    /** Kafka numbers each partition's records apart, as Keel does each topic's. */
    String producerName() {
      return "kafka/" + producerId + "/" + epoch + "/" + partition;
    }
  }

  private static final class SequencedStream {
    final Producer producer;
    long nextSequence;

    SequencedStream(Producer producer, long nextSequence) {
      this.producer = producer;
      this.nextSequence = nextSequence;
    }
  }

  private final InternalClient client;
  private final int maxRecordBytes;
  private final MetadataResponder metadata;
  private final MemoryBudget.Share streamsShare;
  private final Map<StreamId, SequencedStream> streams = new HashMap<>();
  private final PartitionerCheck partitionerCheck = new PartitionerCheck();

  ProduceResponder(
      InternalClient client,
      int maxRecordBytes,
      MetadataResponder metadata,
      MemoryBudget streamsBudget) {
    this.streamsShare = streamsBudget.share();
    this.client = client;
    this.maxRecordBytes = maxRecordBytes;
    this.metadata = metadata;
  }

  /** Whatever {@code acks} asks for, an acknowledgment means that a majority has flushed. */
  CompletableFuture<ProduceResponseData> produce(
      ProduceRequestData request, Principal caller, KafkaExchange exchange) {
    ProduceResponseData response = new ProduceResponseData();
    BatchDecoder decoder = new BatchDecoder(maxRecordBytes);
    List<CompletableFuture<?>> batches = new ArrayList<>();
    for (TopicProduceData topic : request.topicData()) {
      TopicProduceResponse topicResponse = new TopicProduceResponse().setName(topic.name());
      response.responses().add(topicResponse);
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
          DecodedBatch batch = decode(topic.name(), partition, decoder, exchange);
          caller.produceQuota().charge(batch.uncompressedBytes(), System.nanoTime());
          batches.add(store(topic.name(), batch, result, exchange));
        } catch (ApiException refusal) {
          result
              .setErrorCode(Errors.forException(refusal).code())
              .setErrorMessage(refusal.getMessage());
          exchange.refuseLaterRequests();
        }
      }
    }
    return CompletableFuture.allOf(batches.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> response);
  }

  /** Records that were sent carry on. */
  void close() {
    streams.values().forEach(stream -> stream.producer.close());
    streamsShare.release();
  }

  private static void authorize(Principal caller, String topic) {
    Failure refusal = caller.refusalOf(Permission.topic(Right.PRODUCE, topic));
    if (refusal != null) {
      throw new TopicAuthorizationException(refusal.message());
    }
  }

  private DecodedBatch decode(
      String topic, PartitionProduceData partition, BatchDecoder decoder, KafkaExchange exchange) {
    try {
      NameRules.require("topic", topic);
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
    if (!exchange.reserve(batch.heapBytes())) {
      throw new NotEnoughReplicasException(MemoryBudget.EXHAUSTED.message());
    }
    return batch;
  }

  private CompletableFuture<?> store(
      String topic, DecodedBatch batch, PartitionProduceResponse result, KafkaExchange exchange) {
    Producer producer = producerFor(topic, result.index(), batch);
    boolean idempotent = batch.isIdempotent();
    CompletableFuture<?>[] sends = new CompletableFuture<?>[batch.records().size()];
    Arrays.setAll(sends, i -> producer.send(topic, batch.records().get(i)));
    return CompletableFuture.allOf(sends)
        .exceptionally(
            thrown -> {
              Errors error = KafkaErrors.of(thrown, Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
              result
                  .setErrorCode(error.code())
                  .setErrorMessage(KafkaErrors.causeOf(thrown).getMessage());
              if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
                metadata.forget(topic);
              }
              if (idempotent) {
                exchange.markLast();
              }
              return null;
            });
  }

  private Producer producerFor(String topic, int partition, DecodedBatch batch) {
    long end = (long) batch.baseSequence() + batch.records().size();
    if (batch.isIdempotent() && end > Integer.MAX_VALUE) {
      // Kafka's numbers would wrap to 0, and pass for duplicates. This error starts a new epoch.
      throw new UnknownProducerIdException(
          "The producer has used up this epoch's sequence numbers.");
    }
    StreamId id = new StreamId(batch.producerId(), batch.epoch(), topic, partition);
    SequencedStream stream = streams.get(id);
    if (stream == null) {
      if (!streamsShare.resize((streams.size() + 1) * HEAP_BYTES_PER_STREAM)) {
        throw new NotEnoughReplicasException("The listener has too many producers and topics.");
      }
      ProducerOptions options =
          batch.isIdempotent() ? OPTIONS.named(id.producerName(), batch.baseSequence()) : OPTIONS;
      stream = new SequencedStream(client.producer(options), batch.baseSequence());
      streams.put(id, stream);
    }
    if (batch.isIdempotent() && batch.baseSequence() != stream.nextSequence) {
      // The batches between may have gone through another listener. The producer must reconnect,
      // and librdkafka would take OUT_OF_ORDER_SEQUENCE_NUMBER for fatal.
      throw new NotLeaderOrFollowerException(
          "Expected sequence number "
              + stream.nextSequence
              + ", not "
              + batch.baseSequence()
              + ".");
    }
    stream.nextSequence = end;
    return stream.producer;
  }
}
