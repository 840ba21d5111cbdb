package dev.keel.client.produce;

import static java.util.Objects.requireNonNull;

import dev.keel.client.session.ClientSession;
import dev.keel.protocol.record.NewRecord;
import dev.keel.protocol.result.Done;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Publishes records to any topics. It batches and pipelines by itself, and retries through failures
 * of brokers without storing anything twice. Records of one key keep the order in which they were
 * sent.
 */
public final class Producer implements AutoCloseable {
  private final ClientSession session;
  private final long bufferBytes;
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final RecordAccumulator recordAccumulator;

  /** Applications call {@code KeelClient.producer}. */
  public Producer(ClientSession session, InFlightWindows inFlightWindows, ProducerOptions options) {
    this.session = session;
    this.bufferBytes = options.bufferBytes();
    this.recordAccumulator =
        new RecordAccumulator(session, inFlightWindows, options, bufferedBytes);
  }

  public CompletableFuture<Done> send(String topic, String key, String value) {
    return send(topic, NewRecord.of(key, value));
  }

  /** Completes once a majority of replicas has flushed the record. It never blocks. */
  public CompletableFuture<Done> send(String topic, NewRecord record) {
    requireNonNull(topic);
    PendingRecord outgoing = new PendingRecord(record);
    boolean fits = bufferedBytes.getAndAdd(outgoing.weight()) < bufferBytes;
    session.execute(outgoing.future, () -> recordAccumulator.add(topic, outgoing, fits));
    return outgoing.future;
  }

  /**
   * Whether the next record would be taken. A fast sender waits for {@link #room} when it is not.
   */
  public boolean hasRoom() {
    return bufferedBytes.get() < bufferBytes;
  }

  /** Completes once at least half of the buffer is free. */
  public CompletableFuture<Done> room() {
    return session.submit(recordAccumulator::awaitRoom);
  }

  /** Completes once every record sent so far has succeeded or failed. Their futures say which. */
  public CompletableFuture<Done> flush() {
    return session.submit(recordAccumulator::flush);
  }

  /** Takes no more records. Those already sent carry on. */
  @Override
  public void close() {
    var unused = session.submit(recordAccumulator::finish);
  }
}
