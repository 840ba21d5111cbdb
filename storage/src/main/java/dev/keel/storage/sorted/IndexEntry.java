package dev.keel.storage.sorted;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.CopyVersionId;
import java.nio.ByteBuffer;
import java.util.OptionalInt;

/**
 * An entry of a sorted file's index: the location of a block or an index page, and the last batch
 * that it covers.
 *
 * @param end the position after that batch
 * @param retainedChecksum present if it is a batch in the {@link RetainedJournalFile}, where no
 *     checksum follows it
 */
record IndexEntry(
    CopyVersionId versionId,
    long end,
    long lastTimestampMillis,
    long offset,
    int length,
    OptionalInt retainedChecksum) {
  IndexEntry(CopyVersionId versionId, long end, long lastTimestampMillis, long offset, int length) {
    this(versionId, end, lastTimestampMillis, offset, length, OptionalInt.empty());
  }

  /** An entry for the page that ends with this one. */
  IndexEntry forPage(long pageOffset, int pageLength) {
    return new IndexEntry(versionId, end, lastTimestampMillis, pageOffset, pageLength);
  }

  void put(ChunkWriter out) {
    out.putLong(versionId.segment().topic().value());
    out.putLong(versionId.segment().number());
    out.putInt(versionId.number());
    out.putLong(end);
    out.putLong(lastTimestampMillis);
    out.putLong(offset);
    out.putInt(retainedChecksum.isPresent() ? -length : length);
    retainedChecksum.ifPresent(out::putInt);
  }

  static IndexEntry get(ByteBuffer in) {
    var versionId =
        new CopyVersionId(new SegmentId(new TopicId(in.getLong()), in.getLong()), in.getInt());
    long end = in.getLong();
    long lastTimestampMillis = in.getLong();
    long offset = in.getLong();
    int length = in.getInt();
    OptionalInt checksum = length < 0 ? OptionalInt.of(in.getInt()) : OptionalInt.empty();
    return new IndexEntry(versionId, end, lastTimestampMillis, offset, Math.abs(length), checksum);
  }
}
