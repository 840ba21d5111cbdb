package dev.keel.storage.sorted;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.SegmentFormat;
import java.nio.ByteBuffer;
import java.util.Comparator;

/**
 * An entry of the index: where a block or a page is in its file, and the last batch under it.
 *
 * @param end the position after that batch
 */
record Extent(SegmentId segment, long end, long lastTimestampMillis, long offset, int length) {
  static final Comparator<SegmentId> SEGMENT_ORDER =
      Comparator.<SegmentId>comparingLong(segment -> segment.topic().value())
          .thenComparingLong(SegmentId::number);

  /** An entry for the page that ends with this one. */
  Extent forPage(long pageOffset, int pageLength) {
    return new Extent(segment, end, lastTimestampMillis, pageOffset, pageLength);
  }

  void put(ChunkWriter out) {
    SegmentFormat.putId(out, segment);
    out.putLong(end);
    out.putLong(lastTimestampMillis);
    out.putLong(offset);
    out.putInt(length);
  }

  static Extent get(ByteBuffer in) {
    return new Extent(
        SegmentFormat.getId(in), in.getLong(), in.getLong(), in.getLong(), in.getInt());
  }
}
