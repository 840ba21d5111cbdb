package dev.keel.storage.catalog;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.CopyVersionId;
import java.nio.ByteBuffer;

/**
 * The positions and sizes of one version of a segment copy. A copy gets a second version only when
 * it is rewritten after damage.
 */
public final class CopyVersion {
  public static final long NO_APPEND = -1;

  private final int number;
  private long start;
  private long end;
  private long recordBytes;
  private long storedBytes;
  private long lastTimestampMillis;
  private long firstAppend;
  private long lastAppend;

  CopyVersion(int number) {
    this.number = number;
  }

  public CopyVersionId idIn(SegmentId segment) {
    return new CopyVersionId(segment, number);
  }

  public boolean isEmpty() {
    return start == end;
  }

  public boolean holds(long position) {
    return start <= position && position < end;
  }

  public long start() {
    return start;
  }

  public long end() {
    return end;
  }

  public long lastTimestampMillis() {
    return lastTimestampMillis;
  }

  /** The most that its batches can take in sorted files. */
  public long storedBytes() {
    return storedBytes;
  }

  public long lastAppend() {
    return isEmpty() ? NO_APPEND : lastAppend;
  }

  /** From its first append to its last. */
  public AppendSpan span() {
    return new AppendSpan(firstAppend, lastAppend + 1);
  }

  int number() {
    return number;
  }

  long recordBytes() {
    return recordBytes;
  }

  void append(BatchHeader batch, long appendNumber) {
    check(batch.count() > 0, "a batch has records");
    if (isEmpty()) {
      start = batch.position();
      firstAppend = appendNumber;
    } else {
      check(batch.position() == end, "a batch begins at the end of its copy");
    }
    end = batch.end();
    recordBytes += batch.recordBytes();
    storedBytes += batch.batchBytes() + ChunkWriter.CHECKSUM_BYTES;
    lastTimestampMillis = batch.timestampMillis();
    lastAppend = appendNumber;
  }

  void put(ChunkWriter out) {
    out.putInt(number);
    out.putLong(start);
    out.putLong(end);
    out.putLong(recordBytes);
    out.putLong(storedBytes);
    out.putLong(lastTimestampMillis);
    out.putLong(firstAppend);
    out.putLong(lastAppend);
  }

  static CopyVersion get(ByteBuffer in) {
    CopyVersion version = new CopyVersion(in.getInt());
    version.start = in.getLong();
    version.end = in.getLong();
    version.recordBytes = in.getLong();
    version.storedBytes = in.getLong();
    version.lastTimestampMillis = in.getLong();
    version.firstAppend = in.getLong();
    version.lastAppend = in.getLong();
    return version;
  }
}
