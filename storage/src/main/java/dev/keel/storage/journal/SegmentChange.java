package dev.keel.storage.journal;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.storage.format.BatchHeader;

/**
 * A change to this broker's copies of segments. It is an object only for a moment: it is kept as
 * bytes, which are a tag, the segment, and then whatever else its kind has.
 */
public sealed interface SegmentChange {
  int PREFIX_BYTES = Byte.BYTES + 2 * Long.BYTES;

  /** The most that a change takes, without its records. */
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

  /** Sets a copy's records aside, and has it begin again. */
  record Damaged(SegmentId segment) implements SegmentChange {}

  /** Deletes the topic's segments that have lower numbers than this one. */
  record DeleteBelow(SegmentId segment) implements SegmentChange {}
}
