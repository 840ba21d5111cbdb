package dev.keel.storage.sorted;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.EditionId;
import java.nio.ByteBuffer;

/**
 * An entry of the index: where a block or a page is in its file, and the last batch under it.
 *
 * @param end the position after that batch
 */
record Extent(EditionId edition, long end, long lastTimestampMillis, long offset, int length) {

  /** An entry for the page that ends with this one. */
  Extent forPage(long pageOffset, int pageLength) {
    return new Extent(edition, end, lastTimestampMillis, pageOffset, pageLength);
  }

  void put(ChunkWriter out) {
    out.putLong(edition.segment().topic().value());
    out.putLong(edition.segment().number());
    out.putInt(edition.number());
    out.putLong(end);
    out.putLong(lastTimestampMillis);
    out.putLong(offset);
    out.putInt(length);
  }

  static Extent get(ByteBuffer in) {
    return new Extent(
        new EditionId(new SegmentId(new TopicId(in.getLong()), in.getLong()), in.getInt()),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getInt());
  }
}
