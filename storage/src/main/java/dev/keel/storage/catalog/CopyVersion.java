package dev.keel.storage.catalog;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.CopyVersionId;
import dev.keel.storage.format.Varint;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * The positions and sizes of one version of a segment copy. A copy gets a second version only when
 * it is rewritten after damage.
 */
public final class CopyVersion {
  public static final long NO_APPEND = -1;

  /** A block's flags and its checksum. */
  private static final int BLOCK_OVERHEAD_BYTES = Byte.BYTES + ChunkWriter.CHECKSUM_BYTES;

  private final int number;
  private long start;
  private long end;
  private long recordBytes;
  private long storedBytes;
  private long lastTimestampMillis;
  private long firstAppend;
  private long lastAppend;

  /** The {@link AppendCounter}'s bytes after the last append. */
  private long lastAppendBytes;

  private final AppendGaps gaps = new AppendGaps();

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

  /** The parts of its span outside its {@link AppendGaps}. */
  public List<AppendSpan> extents() {
    return gaps.extents(span());
  }

  public AppendSpan extentHolding(long position) {
    return gaps.extentBefore(gap -> gap.end() > position, span());
  }

  /** The extent that has the first batch with at least this timestamp, of those not trimmed. */
  public AppendSpan extentReaching(long timestampMillis) {
    return gaps.extentBefore(
        gap -> gap.end() > start && gap.lastTimestampMillis() >= timestampMillis, span());
  }

  int number() {
    return number;
  }

  long recordBytes() {
    return recordBytes;
  }

  void append(BatchHeader batch, AppendCounter counter) {
    check(batch.count() > 0, "a batch has records");
    boolean followsGap = !isEmpty() && counter.isGapSince(lastAppendBytes);
    long appendNumber = counter.count(batch);
    if (isEmpty()) {
      start = batch.position();
      firstAppend = appendNumber;
      gaps.clear(); // A trim may have emptied it, and no gap may lie before its span.
    } else {
      check(batch.position() == end, "a batch begins at the end of its copy");
    }
    if (followsGap) {
      var gap =
          new AppendGaps.Gap(
              new AppendSpan(lastAppend + 1, appendNumber), end, lastTimestampMillis);
      gaps.add(gap, new AppendSpan(firstAppend, appendNumber + 1));
    }
    end = batch.end();
    recordBytes += batch.recordBytes();
    storedBytes += batch.batchBytes() + BLOCK_OVERHEAD_BYTES;
    lastTimestampMillis = batch.timestampMillis();
    lastAppend = appendNumber;
    lastAppendBytes = counter.bytes();
  }

  boolean hasRecordBefore(long position) {
    return !isEmpty() && start < position;
  }

  /** One that ends before {@code position} becomes empty there. Its sizes become upper bounds. */
  void trim(long position, Consumer<CopyVersion> onDead) {
    if (hasRecordBefore(position)) {
      onDead.accept(this);
      start = position;
      end = Math.max(end, position);
    }
  }

  void put(ChunkWriter out) {
    Varint.put(out, number);
    Varint.put(out, start);
    Varint.put(out, end - start);
    Varint.put(out, recordBytes);
    Varint.put(out, storedBytes - recordBytes);
    Varint.put(out, lastTimestampMillis);
    Varint.put(out, firstAppend);
    Varint.put(out, lastAppend - firstAppend);
    Varint.put(out, lastAppendBytes);
    gaps.put(out);
  }

  static CopyVersion get(ByteBuffer in) {
    CopyVersion version = new CopyVersion(Varint.getInt(in));
    version.start = Varint.get(in);
    version.end = version.start + Varint.get(in);
    version.recordBytes = Varint.get(in);
    version.storedBytes = version.recordBytes + Varint.get(in);
    version.lastTimestampMillis = Varint.get(in);
    version.firstAppend = Varint.get(in);
    version.lastAppend = version.firstAppend + Varint.get(in);
    version.lastAppendBytes = Varint.get(in);
    version.gaps.readFrom(in);
    return version;
  }
}
