package dev.keel.storage.sorted;

import dev.keel.storage.catalog.AppendSpan;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.format.Varint;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The metadata of one sorted file, as kept in memory and in the checkpoint.
 *
 * @param tier how many compactions its records have been through
 * @param bytes the size of its blocks, with those in its retained journal file
 * @param damaged whether some part of it has been found unreadable
 */
public record SortedFile(
    long number,
    int tier,
    AppendSpan span,
    long bytes,
    long rootOffset,
    int rootLength,
    boolean damaged,
    Optional<RetainedJournalFile> retainedFile) {

  public String name() {
    return FileKind.SORTED.fileName(number);
  }

  /** The size on disk, with the index and any retained journal file. */
  long sizeBytes() {
    return rootOffset + rootLength + retainedFile.map(RetainedJournalFile::sizeBytes).orElse(0L);
  }

  SortedFile asDamaged() {
    return new SortedFile(number, tier, span, bytes, rootOffset, rootLength, true, retainedFile);
  }

  void put(ChunkWriter out) {
    Varint.put(out, number);
    Varint.put(out, tier);
    span.put(out);
    Varint.put(out, bytes);
    Varint.put(out, rootOffset);
    Varint.put(out, rootLength);
    out.putByte(damaged ? 1 : 0);
    out.putByte(retainedFile.isPresent() ? 1 : 0);
    retainedFile.ifPresent(
        kept -> {
          Varint.put(out, kept.number());
          Varint.put(out, kept.sizeBytes());
        });
  }

  static SortedFile get(ByteBuffer in) {
    return new SortedFile(
        Varint.get(in),
        Varint.getInt(in),
        AppendSpan.get(in),
        Varint.get(in),
        Varint.get(in),
        Varint.getInt(in),
        in.get() == 1,
        in.get() == 1
            ? Optional.of(new RetainedJournalFile(Varint.get(in), Varint.get(in)))
            : Optional.empty());
  }
}
