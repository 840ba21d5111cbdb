package dev.keel.protocol.segment;

import dev.keel.common.Bytes;
import dev.keel.protocol.record.BatchFlags;
import dev.keel.protocol.record.RecordScanner;
import java.util.Arrays;
import java.util.stream.LongStream;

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

  /**
   * The same batch, with its producer's name and its records' numbers, which are the last of those
   * {@code sent}: the others were duplicates.
   */
  public Batch named(ProducerId name, long[] sent) {
    long[] sequences = Arrays.copyOfRange(sent, sent.length - count, sent.length);
    return new Batch(
        position,
        count,
        timestampMillis,
        producer,
        lastSequence,
        NamedOrigin.appendTo(records, name, sequences),
        flags | BatchFlags.NAMED);
  }

  public boolean isNamed() {
    return (flags & BatchFlags.NAMED) != 0;
  }

  /** The producer's name if it has one, which all its incarnations share. */
  public ProducerId sender() {
    return isNamed() ? NamedOrigin.nameIn(records) : producer;
  }

  /** Each record's number if the producer is named, and otherwise the highest that it can have. */
  public long[] sequenceBounds() {
    return isNamed()
        ? NamedOrigin.sequencesIn(records, count, lastSequence)
        : LongStream.rangeClosed(lastSequence - count + 1, lastSequence).toArray();
  }

  /** The records as their producer encoded them. */
  public Bytes encodedRecords() {
    return isNamed() ? NamedOrigin.strip(records) : records;
  }

  /** The {@link BatchFlags} of those. */
  public int encoding() {
    return flags & ~BatchFlags.NAMED;
  }

  /** The records for a {@link RecordScanner}. It decompresses them each time. */
  public Bytes packedRecords() {
    return BatchFlags.packed(encoding(), encodedRecords());
  }

  /** The length of those, which is what flow control counts, since a reader may hold them. */
  public int packedBytes() {
    return BatchFlags.packedBytes(encoding(), encodedRecords());
  }

  public long end() {
    return position + count;
  }
}
