package dev.keel.protocol.segment;

import dev.keel.common.Bytes;
import dev.keel.protocol.record.BatchFlags;
import dev.keel.protocol.record.RecordScanner;

/**
 * Records of one producer as a segment stores and replicates them. A batch is never cut.
 *
 * @param position the first record's position; the others follow it one by one
 * @param timestampMillis when the writer took it; never lower than that of an earlier batch
 * @param lastSequence the producer's number for the last record
 * @param records the packed records, encoded as the {@link BatchFlags} say
 */
public record Batch(
    long position,
    int count,
    long timestampMillis,
    ProducerId producer,
    long lastSequence,
    Bytes records,
    int flags) {
  /** A batch that is not compressed. */
  public Batch(
      long position,
      int count,
      long timestampMillis,
      ProducerId producer,
      long lastSequence,
      Bytes records) {
    this(position, count, timestampMillis, producer, lastSequence, records, BatchFlags.NONE);
  }

  /** The records for a {@link RecordScanner}. It decompresses them each time. */
  public Bytes packedRecords() {
    return BatchFlags.packed(flags, records);
  }

  /** The length of those, which is what flow control counts, since a reader may hold them. */
  public int packedBytes() {
    return BatchFlags.packedBytes(flags, records);
  }

  public long end() {
    return position + count;
  }
}
