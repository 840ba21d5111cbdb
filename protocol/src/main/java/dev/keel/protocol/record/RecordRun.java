package dev.keel.protocol.record;

import dev.keel.common.Bytes;

/**
 * Packed records at consecutive positions, as a reader gets them: a batch, or part of one. Only a
 * whole batch has any {@link BatchFlags}.
 */
public record RecordRun(long position, int count, long timestampMillis, Bytes records, int flags) {
  /** The records for a {@link RecordScanner}. It decompresses them each time. */
  public Bytes packedRecords() {
    return BatchFlags.packed(flags, records);
  }

  /** The length of those, which is what flow control counts, since a reader may hold them. */
  public int packedBytes() {
    return BatchFlags.packedBytes(flags, records);
  }
}
