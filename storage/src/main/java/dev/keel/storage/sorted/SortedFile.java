package dev.keel.storage.sorted;

import dev.keel.storage.catalog.AppendSpan;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.format.Varint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The metadata of one sorted file, as kept in memory and in the checkpoint. The newest file gains a
 * run at each sort, and compaction later merges its runs into one.
 *
 * @param tier how many merges it has been through
 * @param bytes the size of its indexed blocks, with those in its retained journal file
 * @param shortBlockBytes how much of that is in blocks that are too short to be read efficiently
 * @param mergedInPlace whether it has one index for blocks that were written as several runs
 * @param damaged whether some part of it has been found unreadable
 * @param runs oldest first; only one if it retains a journal file
 */
public record SortedFile(
    int tier,
    long bytes,
    long shortBlockBytes,
    boolean mergedInPlace,
    boolean damaged,
    List<SortedRun> runs) {

  public long number() {
    return runs.getFirst().file();
  }

  public String name() {
    return FileKind.SORTED.fileName(number());
  }

  public Optional<RetainedJournalFile> retainedFile() {
    return runs.getFirst().retainedFile();
  }

  AppendSpan span() {
    return runs.size() == 1
        ? runs.getFirst().span()
        : new AppendSpan(runs.getFirst().span().first(), runs.getLast().span().end());
  }

  long endOffset() {
    return runs.getLast().endOffset();
  }

  /** The size on disk, with the indexes and any retained journal file. */
  long sizeBytes() {
    return endOffset() + retainedFile().map(RetainedJournalFile::sizeBytes).orElse(0L);
  }

  SortedFile asDamaged() {
    return new SortedFile(tier, bytes, shortBlockBytes, mergedInPlace, true, runs);
  }

  /** This file, followed by what has just been written at its end. */
  SortedFile plus(SortedFile appended) {
    return new SortedFile(
        tier,
        bytes + appended.bytes,
        shortBlockBytes + appended.shortBlockBytes,
        mergedInPlace,
        damaged,
        Stream.concat(runs.stream(), appended.runs.stream()).toList());
  }

  void put(ChunkWriter out) {
    Varint.put(out, number());
    Varint.put(out, tier);
    Varint.put(out, bytes);
    Varint.put(out, shortBlockBytes);
    out.putByte(mergedInPlace ? 1 : 0);
    out.putByte(damaged ? 1 : 0);
    Varint.put(out, runs.size());
    runs.forEach(run -> run.put(out));
  }

  static SortedFile get(ByteBuffer in) {
    long number = Varint.get(in);
    int tier = Varint.getInt(in);
    long bytes = Varint.get(in);
    long shortBlockBytes = Varint.get(in);
    boolean mergedInPlace = in.get() == 1;
    boolean damaged = in.get() == 1;
    List<SortedRun> runs = new ArrayList<>();
    for (int left = Varint.getInt(in); left > 0; left--) {
      runs.add(SortedRun.get(number, in));
    }
    return new SortedFile(tier, bytes, shortBlockBytes, mergedInPlace, damaged, List.copyOf(runs));
  }
}
