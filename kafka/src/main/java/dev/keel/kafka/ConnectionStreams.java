package dev.keel.kafka;

import dev.keel.common.Done;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.protocol.topic.TopicName;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.NotEnoughReplicasException;

/**
 * Hands each batch of one connection to its stream. Those of idempotent producers begin in the
 * order of their arrival, so that none is stored while its response would have to wait for one that
 * has not begun.
 */
final class ConnectionStreams {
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

  private record PlainStreamId(String topic, String clientId) implements Comparable<PlainStreamId> {
    private static final Comparator<PlainStreamId> ORDER =
        Comparator.comparing(PlainStreamId::topic).thenComparing(PlainStreamId::clientId);

    @Override
    public int compareTo(PlainStreamId other) {
      return ORDER.compare(this, other);
    }
  }

  private final ConnectionContext context;
  private final int listener;
  private final MemoryBudget.Share share;
  private final Map<StreamId, PartitionStream> idempotent = new HashMap<>();
  private final Map<PlainStreamId, PlainStream> plain = new HashMap<>();
  private CompletableFuture<?> lastBegun = CompletableFuture.completedFuture(Done.DONE);
  private long heapBytes;

  ConnectionStreams(ConnectionContext context, int listener, MemoryBudget budget) {
    this.context = context;
    this.listener = listener;
    this.share = budget.share();
  }

  CompletableFuture<Long> storeOnce(
      String topic,
      int partition,
      DecodedBatch batch,
      boolean gapIsFinal,
      JointBatches joint,
      Caller caller) {
    PartitionStream.Progress progress =
        idempotent
            .computeIfAbsent(
                new StreamId(batch.producerId(), topic, partition),
                id -> {
                  reserve(HEAP_BYTES_PER_STREAM);
                  return new PartitionStream(
                      context, listener, topic, id.producerName(), caller.principal().owner());
                })
            .store(batch, gapIsFinal, lastBegun, joint);
    lastBegun = progress.begun();
    return progress.acknowledged();
  }

  CompletableFuture<Long> storePlain(String topic, DecodedBatch batch, Caller caller) {
    return plain
        .computeIfAbsent(
            new PlainStreamId(topic, caller.clientId()),
            id -> {
              reserve(HEAP_BYTES_PER_STREAM + (long) Character.BYTES * id.clientId().length());
              var epochs = context.client().leaderEpochs(id.clientId(), caller.principal().owner());
              return new PlainStream(context, epochs, listener, new TopicName(topic));
            })
        .store(batch);
  }

  /** Records that were sent carry on. */
  void close() {
    idempotent.values().forEach(PartitionStream::close);
    plain.values().forEach(PlainStream::close);
    share.release();
  }

  private void reserve(long bytes) {
    if (!share.resize(heapBytes + bytes)) {
      throw new NotEnoughReplicasException("The listener has too many producers and topics.");
    }
    heapBytes += bytes;
  }
}
