package dev.keel.client.internal.produce;

import dev.keel.client.Receipt;
import dev.keel.common.NewRecord;
import dev.keel.common.Outcome;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.record.RecordOrigin;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A record that the application has sent, and whose future is not yet complete. */
final class PendingRecord {
  private static final int OVERHEAD_BYTES = 160;
  private static final long NEVER_TRIED = Long.MAX_VALUE;

  final NewRecord record;
  final @Nullable RecordOrigin origin;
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
  long triedSince = NEVER_TRIED;

  /** The last number of the batch in which it may be stored, or 0. */
  long triedThrough;

  /** The topic of that segment. */
  private @Nullable TopicId triedIn;

  /** Whether the producer has reported the record's result. */
  boolean completed;

  /** Whether it has been acknowledged. Only a {@link NamedSequence} keeps this. */
  boolean stored;

  PendingRecord(NewRecord record, @Nullable RecordOrigin origin) {
    this.origin = origin;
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

  boolean mayBeStored() {
    return triedSince != NEVER_TRIED;
  }

  /** A record below its name's floor may have been stored by an earlier producer. */
  Outcome outcomeOf(Failure failure) {
    return mayBeStored() || failure.equals(NameClaim.NUMBER_PASSED)
        ? Outcome.UNKNOWN
        : Outcome.REFUSED;
  }

  /** About how much memory it holds. */
  long memoryBytes() {
    return size + OVERHEAD_BYTES;
  }
}
