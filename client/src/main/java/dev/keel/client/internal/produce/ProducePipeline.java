package dev.keel.client.internal.produce;

import dev.keel.client.Receipt;
import dev.keel.client.RecordId;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.record.BatchFlags;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.ProducerHistory;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.DataRequest.Produce;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pipeline from one producer to one active segment. Each batch carries the previous batch's
 * last sequence number, so the writer accepts none out of order. At the first failure the pipeline
 * stops sending, waits for the outstanding responses, and has every unacknowledged record resent in
 * order.
 */
final class ProducePipeline {
  private static final int MAX_BATCHES_IN_FLIGHT = 8;

  /**
   * Small records should wait and form larger batches. Large batches gain nothing by waiting,
   * unless the broker is overloaded. Their acknowledgment may take two flushes in turn, of the
   * records and of the watermarks, so twice as many are needed to keep a disk busy.
   */
  private static final int MAX_LARGE_BATCHES_IN_FLIGHT = 2 * MAX_BATCHES_IN_FLIGHT;

  private static final int LARGE_BATCH_BYTES = 128 << 10;
  private static final int PACKING_BYTES = 12;
  private static final Failure RANGE_MERGED =
      Failure.refused(ErrorCode.MOVED, "The range has been merged.");

  private static final class InFlightBatch {
    final List<PendingRecord> records = new ArrayList<>();
    boolean isLarge;
    @Nullable Result<Produce.Appended> result;
  }

  private final InFlightWindow inFlightWindow;
  private final TopicAccumulator accumulator;
  private final ProducerId producer;
  private final SegmentLocation location;
  private final ProducerHistory history;
  private final Deque<PendingRecord> unsent = new ArrayDeque<>();
  private final Deque<InFlightBatch> inFlight = new ArrayDeque<>();
  private final List<PendingRecord> unacknowledged = new ArrayList<>();
  private @Nullable Failure firstFailure;
  private boolean hasSucceeded;

  ProducePipeline(
      InFlightWindow inFlightWindow,
      TopicAccumulator accumulator,
      ProducerId producer,
      SegmentLocation location,
      ProducerHistory history) {
    this.inFlightWindow = inFlightWindow;
    this.accumulator = accumulator;
    this.producer = producer;
    this.location = location;
    this.history = history;
  }

  KeyRange range() {
    return location.range();
  }

  SegmentId segment() {
    return location.segment();
  }

  /** What the segments before this one hold of the producer. */
  ProducerHistory history() {
    return history;
  }

  void add(PendingRecord record) {
    unsent.add(record);
    if (unsent.size() == 1) {
      enqueueIfReady();
    }
  }

  /** Fails the pipeline, because its segment is known to be sealed. */
  void retire() {
    firstFailure = RANGE_MERGED;
    proceed();
  }

  /** Returns all unacknowledged records at once, without waiting for the batches in flight. */
  List<PendingRecord> stop() {
    while (!inFlight.isEmpty()) {
      requeue(inFlight.removeFirst().records, true);
    }
    unacknowledged.addAll(unsent);
    unsent.clear();
    List<PendingRecord> all = List.copyOf(unacknowledged);
    unacknowledged.clear();
    return all;
  }

  /** Drops the records that match {@code overdue}. The others carry on undisturbed. */
  void dropOverdue(Predicate<PendingRecord> overdue) {
    for (InFlightBatch batch : inFlight) {
      batch.records.stream().filter(overdue).forEach(record -> record.markMaybeStoredIn(segment()));
    }
    unacknowledged.removeIf(overdue);
    unsent.removeIf(overdue);
  }

  /** How long its next record has waited. */
  long waitNanos(long now) {
    return maySend() ? now - unsent.getFirst().enqueuedNanos : 0;
  }

  void sendBatch(int maxBytes) {
    if (!maySend()) {
      return;
    }
    long previous = inFlight.isEmpty() ? 0 : inFlight.getLast().records.getLast().sequence;
    InFlightBatch batch = new InFlightBatch();
    int bytes = 0;
    // A resend keeps the ends of its batches, so that it can be matched with an orphaned tail.
    long triedThrough = unsent.getFirst().triedThrough;
    do {
      batch.records.add(unsent.removeFirst());
      bytes += (int) batch.records.getLast().size + PACKING_BYTES;
    } while (!unsent.isEmpty()
        && bytes + unsent.getFirst().size <= maxBytes
        && unsent.getFirst().triedThrough == triedThrough);
    batch.isLarge = bytes >= LARGE_BATCH_BYTES;
    inFlight.add(batch);
    inFlightWindow.send(pack(batch.records, bytes, previous), result -> answered(batch, result));
    enqueueIfReady();
  }

  private boolean maySend() {
    boolean large =
        !inFlight.isEmpty() && inFlight.getLast().isLarge && inFlightWindow.isUncongested();
    return firstFailure == null
        && !unsent.isEmpty()
        && inFlight.size() < (large ? MAX_LARGE_BATCHES_IN_FLIGHT : MAX_BATCHES_IN_FLIGHT);
  }

  private void enqueueIfReady() {
    if (maySend()) {
      inFlightWindow.enqueue(this);
    }
  }

  private Produce pack(List<PendingRecord> records, int bytes, long previous) {
    RecordPacker packer = new RecordPacker(bytes);
    long[] sequences = new long[records.size()];
    for (int i = 0; i < sequences.length; i++) {
      packer.add(records.get(i).record, records.get(i).origin);
      sequences[i] = records.get(i).sequence;
    }
    return new Produce(
            location.segment(),
            producer,
            previous,
            sequences,
            packer.finish(),
            BatchFlags.NONE,
            history.claim(),
            accumulator.leaderEpoch())
        .compressed();
  }

  /**
   * Responses are handled in the order of their batches, so that acknowledgments are reported in
   * order.
   */
  private void answered(InFlightBatch batch, Result<Produce.Appended> result) {
    if (!inFlight.contains(batch)) {
      return; // The pipeline was stopped.
    }
    batch.result = result;
    while (!inFlight.isEmpty() && inFlight.getFirst().result != null) {
      InFlightBatch oldest = inFlight.removeFirst();
      if (oldest.result instanceof Result.Failed<Produce.Appended>(var failure)) {
        firstFailure = firstFailure == null ? failure : firstFailure;
        requeue(oldest.records, !failure.isRefusal());
      } else if (oldest.result instanceof Result.Ok<Produce.Appended>(var appended)
          && unacknowledged.isEmpty()) {
        acknowledge(oldest.records, appended);
      } else {
        requeue(oldest.records, true);
      }
    }
    proceed();
  }

  private void acknowledge(List<PendingRecord> records, Produce.Appended appended) {
    if (!hasSucceeded) {
      hasSucceeded = true;
      accumulator.resetBackoff();
    }
    List<Long> duplicates = appended.duplicates();
    long end = appended.position() + records.size() - duplicates.size();
    accumulator.noteStored(location, records.getLast().sequence, end);
    int nextDuplicate = 0;
    long position = appended.position();
    OptionalLong timestamp = OptionalLong.of(appended.timestampMillis());
    for (PendingRecord record : records) {
      RecordId id = null;
      if (nextDuplicate < duplicates.size() && duplicates.get(nextDuplicate) == record.sequence) {
        nextDuplicate++;
      } else {
        id = new RecordId(segment().topic().value(), record.keyHash, position++);
      }
      accumulator.acknowledged(
          record,
          new Receipt(Optional.ofNullable(id), id == null ? OptionalLong.empty() : timestamp));
    }
  }

  private void requeue(List<PendingRecord> records, boolean maybeStored) {
    if (maybeStored) {
      for (PendingRecord record : records) {
        record.markMaybeStoredIn(segment());
        record.triedThrough = records.getLast().sequence;
      }
    }
    records.stream().filter(record -> !record.completed).forEach(unacknowledged::add);
  }

  /** A writer that is overloaded is still the right one, so the vnode is not asked again. */
  private void proceed() {
    if (firstFailure == null || !inFlight.isEmpty()) {
      enqueueIfReady();
    } else if (firstFailure.code() == ErrorCode.OVERLOADED) {
      accumulator.rememberFailure(firstFailure);
      firstFailure = null;
      unsent.addAll(stop());
      enqueueIfReady();
    } else {
      accumulator.reroute(this, stop(), firstFailure);
    }
  }
}
