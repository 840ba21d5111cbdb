package dev.keel.storage.sorted;

import dev.keel.storage.catalog.AppendSpan;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.FileKind;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The metadata of one sorted file, as kept in memory and in the checkpoint.
 *
 * @param tier how many compactions its records have been through
 * @param bytes the size of its blocks, with those in its retained journal file
 * @param segments how many segments have records in it
 * @param deadBytesAtMost a bound on how much of {@code bytes} belongs to dead versions
 * @param damaged whether some part of it has been found unreadable
 */
public record SortedFile(
    long number,
    int tier,
    AppendSpan span,
    long bytes,
    int segments,
    long rootOffset,
    int rootLength,
    long deadBytesAtMost,
    boolean damaged,
    Optional<RetainedJournalFile> retainedFile) {

  public String name() {
    return FileKind.SORTED.fileName(number);
  }

  /** The size on disk, with the index and any retained journal file. */
  long sizeBytes() {
    return rootOffset + rootLength + retainedFile.map(RetainedJournalFile::sizeBytes).orElse(0L);
  }

  SortedFile withDeadBytesAtMost(long bound) {
    return new SortedFile(
        number,
        tier,
        span,
        bytes,
        segments,
        rootOffset,
        rootLength,
        Math.min(bound, bytes),
        damaged,
        retainedFile);
  }

  SortedFile asDamaged() {
    return new SortedFile(
        number,
        tier,
        span,
        bytes,
        segments,
        rootOffset,
        rootLength,
        deadBytesAtMost,
        true,
        retainedFile);
  }

  void put(ChunkWriter out) {
    out.putLong(number);
    out.putInt(tier);
    out.putLong(span.first());
    out.putLong(span.end());
    out.putLong(bytes);
    out.putInt(segments);
    out.putLong(rootOffset);
    out.putInt(rootLength);
    out.putLong(deadBytesAtMost);
    out.putByte(damaged ? 1 : 0);
    out.putByte(retainedFile.isPresent() ? 1 : 0);
    retainedFile.ifPresent(
        kept -> {
          out.putLong(kept.number());
          out.putLong(kept.sizeBytes());
        });
  }

  static SortedFile get(ByteBuffer in) {
    return new SortedFile(
        in.getLong(),
        in.getInt(),
        new AppendSpan(in.getLong(), in.getLong()),
        in.getLong(),
        in.getInt(),
        in.getLong(),
        in.getInt(),
        in.getLong(),
        in.get() == 1,
        in.get() == 1
            ? Optional.of(new RetainedJournalFile(in.getLong(), in.getLong()))
            : Optional.empty());
  }
}
