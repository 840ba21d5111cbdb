package dev.keel.client.internal.produce;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Receipt;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.NewRecord;
import dev.keel.protocol.record.RecordOrigin;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Producer}: it hands each call from the application thread to a {@link
 * RecordAccumulator} on the loop.
 */
public final class KeelProducer implements Producer {
  private final ClientSession session;
  private final long bufferBytes;
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final RecordAccumulator recordAccumulator;

  public KeelProducer(
      ClientSession session,
      InFlightWindows inFlightWindows,
      ProducerOptions options,
      NameTerms terms) {
    this.session = session;
    this.bufferBytes = options.bufferBytes();
    this.recordAccumulator =
        new RecordAccumulator(session, inFlightWindows, options, terms, bufferedBytes);
  }

  @Override
  public CompletableFuture<Receipt> send(String topic, String key, String value) {
    return send(topic, NewRecord.of(key, value));
  }

  @Override
  public CompletableFuture<Receipt> send(String topic, NewRecord record) {
    return send(topic, record, null);
  }

  /** Only a record that is republished has an origin. */
  public CompletableFuture<Receipt> send(
      String topic, NewRecord record, @Nullable RecordOrigin origin) {
    requireNonNull(topic);
    PendingRecord outgoing = new PendingRecord(record, origin);
    boolean fits = bufferedBytes.getAndAdd(outgoing.memoryBytes()) < bufferBytes;
    session.execute(outgoing.future, () -> recordAccumulator.add(topic, outgoing, fits));
    return outgoing.future;
  }

  @Override
  public boolean hasRoom() {
    return bufferedBytes.get() < bufferBytes;
  }

  /** Whether every record that it was given has succeeded or failed. */
  public boolean isIdle() {
    return bufferedBytes.get() == 0;
  }

  @Override
  public CompletableFuture<Done> room() {
    return session.submit(recordAccumulator::awaitRoom);
  }

  @Override
  public CompletableFuture<Done> flush() {
    return session.submit(recordAccumulator::flush);
  }

  /**
   * Completes once the topic's vnode has recorded how far this named producer's records have been
   * acknowledged. A successor may then begin at the next number without leaving a gap.
   */
  public CompletableFuture<Done> report(String topic) {
    return session.submit(done -> recordAccumulator.report(topic, done));
  }

  @Override
  public void close() {
    var unused = session.submit(recordAccumulator::finish);
  }
}
