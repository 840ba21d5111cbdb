package dev.keel.protocol.segment;

import dev.keel.common.Bytes;

/**
 * Records of one producer as a segment stores and replicates them. A batch is never cut.
 *
 * @param position the first record's position; the others follow it one by one
 * @param timestampMillis when the writer took it; never lower than that of an earlier batch
 * @param lastSequence the producer's number for the last record
 * @param records the packed records
 */
public record Batch(
    long position,
    int count,
    long timestampMillis,
    ProducerId producer,
    long lastSequence,
    Bytes records) {
  public long end() {
    return position + count;
  }
}
