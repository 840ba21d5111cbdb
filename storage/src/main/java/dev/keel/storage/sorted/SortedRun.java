package dev.keel.storage.sorted;

import dev.keel.storage.catalog.AppendSpan;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.Varint;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Blocks that are in order of version and position under one index, and cover one span of the
 * broker's appends. A sorted file holds one or more.
 *
 * @param file the number of its sorted file
 * @param mirrorOffset where the root is stored again, in other pages of the device
 */
public record SortedRun(
    long file,
    AppendSpan span,
    long rootOffset,
    int rootLength,
    long mirrorOffset,
    Optional<RetainedJournalFile> retainedFile) {

  /** The offset after its last byte, since the root's mirror is written last. */
  long endOffset() {
    return mirrorOffset + rootLength;
  }

  void put(ChunkWriter out) {
    span.put(out);
    Varint.put(out, rootOffset);
    Varint.put(out, rootLength);
    Varint.put(out, mirrorOffset - rootOffset);
    out.putByte(retainedFile.isPresent() ? 1 : 0);
    retainedFile.ifPresent(
        kept -> {
          Varint.put(out, kept.number());
          Varint.put(out, kept.sizeBytes());
        });
  }

  static SortedRun get(long file, ByteBuffer in) {
    AppendSpan span = AppendSpan.get(in);
    long rootOffset = Varint.get(in);
    return new SortedRun(
        file,
        span,
        rootOffset,
        Varint.getInt(in),
        rootOffset + Varint.get(in),
        in.get() == 1
            ? Optional.of(new RetainedJournalFile(Varint.get(in), Varint.get(in)))
            : Optional.empty());
  }
}
