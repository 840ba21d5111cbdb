package dev.keel.storage.catalog;

import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.ChunkWriter;
import java.nio.ByteBuffer;

/** Counts the appends to all segments, and their bytes, for the life of the disk. */
final class AppendCounter {
  private final long gapBytes;
  private long appends;
  private long bytes;

  /** A version has a gap where the broker took {@code gapBytes} between two of its appends. */
  AppendCounter(long gapBytes) {
    this.gapBytes = gapBytes;
  }

  long appends() {
    return appends;
  }

  long bytes() {
    return bytes;
  }

  boolean isGapSince(long earlierBytes) {
    return bytes - earlierBytes >= gapBytes;
  }

  /** Returns the append's number. */
  long count(BatchHeader batch) {
    bytes += batch.batchBytes();
    return appends++;
  }

  void writeTo(ChunkWriter out) {
    out.putLong(appends);
    out.putLong(bytes);
  }

  void readFrom(ByteBuffer in) {
    appends = in.getLong();
    bytes = in.getLong();
  }
}
