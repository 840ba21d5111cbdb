package dev.keel.storage.journal;

import dev.keel.common.Bytes;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.storage.format.BatchHeader;

/**
 * A change to this broker's segment copies: an append, a descriptor, a change of state, a report of
 * damage, a trim, a deletion, or its undoing. It is stored as a tag, the segment, and the fields of
 * its kind.
 */
public sealed interface SegmentChange {
  int PREFIX_BYTES = Byte.BYTES + 2 * Long.BYTES;

  /** The most that a change takes, without its records or its descriptor. */
  int LONGEST_BYTES = PREFIX_BYTES + BatchHeader.BYTES;

  SegmentId segment();

  /** The size of the records that follow it. */
  default int recordBytes() {
    return 0;
  }

  record Append(SegmentId segment, BatchHeader batch) implements SegmentChange {
    @Override
    public int recordBytes() {
      return batch.recordBytes();
    }

    public int sizeBytes() {
      return PREFIX_BYTES + batch.batchBytes();
    }
  }

  record Advance(SegmentId segment, CopyState copyState) implements SegmentChange {}

  /** Stores bytes beside a copy, for the store's user. */
  record Describe(SegmentId segment, Bytes descriptor) implements SegmentChange {}

  /** Marks a copy's current version damaged, and starts a new, empty one. */
  record Damaged(SegmentId segment) implements SegmentChange {}

  /** Drops a copy's records before {@code start}, where a batch of the segment begins. */
  record Trim(SegmentId segment, long start) implements SegmentChange {}

  /** Deletes the topic's segments that have lower numbers than this one. */
  record DeleteBelow(SegmentId segment) implements SegmentChange {}

  /** Makes the topic's deleted copies empty ones, which are fenced below this segment's number. */
  record Undelete(SegmentId segment) implements SegmentChange {}
}
