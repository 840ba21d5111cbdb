package dev.keel.storage.catalog;

import dev.keel.common.Bytes;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.BinarySearch;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.ChunkWriter;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/**
 * The first segment and the offset of each block of a {@link CatalogFile}. It is all that memory
 * holds of the rows, and is kept as the bytes that the file has.
 */
final class CatalogBlockIndex {
  private static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /** Collects the entries while a file is written. */
  static final class Builder {
    private final ByteArrayOutputStream entries = new ByteArrayOutputStream();

    void add(SegmentId first, long offset) {
      entries.writeBytes(
          ByteBuffer.allocate(ENTRY_BYTES)
              .putLong(first.topic().value())
              .putLong(first.number())
              .putInt(Math.toIntExact(offset))
              .array());
    }

    CatalogBlockIndex build(long endOffset) {
      return new CatalogBlockIndex(entries.toByteArray(), Math.toIntExact(endOffset));
    }
  }

  private final ByteBuffer entries;
  private final int endOffset;

  private CatalogBlockIndex(byte[] entries, int endOffset) {
    this.entries = ByteBuffer.wrap(entries);
    this.endOffset = endOffset;
  }

  int blocks() {
    return entries.limit() / ENTRY_BYTES;
  }

  SegmentId firstSegment(int block) {
    int at = block * ENTRY_BYTES;
    return new SegmentId(new TopicId(entries.getLong(at)), entries.getLong(at + Long.BYTES));
  }

  /** Where a block begins, or where the last one ends. */
  int offset(int block) {
    return block == blocks() ? endOffset : entries.getInt(block * ENTRY_BYTES + 2 * Long.BYTES);
  }

  /** How many blocks begin at or before a segment. Only the last of them can hold it. */
  int blocksUpTo(SegmentId segment) {
    return BinarySearch.firstIndex(
        blocks(), block -> SegmentCatalog.SEGMENT_ORDER.compare(firstSegment(block), segment) > 0);
  }

  void put(ChunkWriter out) {
    out.putBytes(Bytes.wrap(entries.array()));
    out.putInt(endOffset);
  }

  static CatalogBlockIndex get(ByteBuffer in) {
    return new CatalogBlockIndex(ChunkReader.getBytes(in, in.getInt()).toArray(), in.getInt());
  }
}
