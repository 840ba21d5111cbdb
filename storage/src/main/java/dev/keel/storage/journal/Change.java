package dev.keel.storage.journal;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;

/** A change to this broker's copies of segments. */
public sealed interface Change extends Entry {
  /** Roughly what the objects of one change, and the references to them, take on the heap. */
  int OVERHEAD_BYTES = 192;

  /** The memory that keeping this change costs. */
  default long weightBytes() {
    return OVERHEAD_BYTES;
  }

  record Append(SegmentId segment, Batch batch) implements Change {
    /** An append that keeps no more memory alive than it weighs, copying the records if need be. */
    public Append detached() {
      Bytes records = batch.records();
      if (records.length() == records.array().length) {
        return this;
      }
      return new Append(
          segment,
          new Batch(
              batch.position(),
              batch.count(),
              batch.timestampMillis(),
              batch.producer(),
              batch.lastSequence(),
              Bytes.wrap(records.toArray())));
    }

    @Override
    public long weightBytes() {
      return weightOf(batch);
    }

    public static long weightOf(Batch batch) {
      return (long) OVERHEAD_BYTES + batch.records().length();
    }
  }

  record Advance(SegmentId segment, Stage stage) implements Change {}

  /** Sets a copy's records aside, and has it begin again. */
  record Damaged(SegmentId segment) implements Change {}

  record DeleteBelow(SegmentId lowestKept) implements Change {}
}
