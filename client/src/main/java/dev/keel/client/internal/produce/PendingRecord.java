package dev.keel.client.internal.produce;

import dev.keel.client.Receipt;
import dev.keel.common.NewRecord;
import dev.keel.common.Outcome;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.DataRequest.Produce;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A record that the application has sent, and whose future is not yet complete. */
final class PendingRecord {
  private static final int OVERHEAD_BYTES = 160;

  final NewRecord record;
  final long size;
  final long keyHash;
  final CompletableFuture<Receipt> future = new CompletableFuture<>();

  /** The record's index among all that its producer has sent, to any topic. */
  long sendIndex;

  /** The record's sequence number in its topic. */
  long sequence;

  long enqueuedNanos;
  long deadlineNanos;

  /** The number of the first segment at which an attempt ended without a refusal. */
  long triedSince = Produce.NEVER_TRIED;

  /** The topic of that segment. */
  private @Nullable TopicId triedIn;

  /** Whether the producer has reported the record's result. */
  boolean completed;

  PendingRecord(NewRecord record) {
    this.record = record;
    this.size = RecordPacker.sizeOf(record);
    this.keyHash = KeyRange.hash(record.key());
  }

  void markMaybeStoredIn(SegmentId segment) {
    triedSince = Math.min(triedSince, segment.number());
    triedIn = segment.topic();
  }

  /**
   * Whether it may be stored in a deleted topic of the same name. The new topic could not know it
   * for a duplicate, so a group that had it from the old one would bill it twice.
   */
  boolean mayBeInEarlierTopicThan(TopicId topic) {
    return triedIn != null && !triedIn.equals(topic);
  }

  Outcome outcomeOfFailure() {
    return triedSince == Produce.NEVER_TRIED ? Outcome.REFUSED : Outcome.UNKNOWN;
  }

  /** About how much memory it holds. */
  long memoryBytes() {
    return size + OVERHEAD_BYTES;
  }
}
