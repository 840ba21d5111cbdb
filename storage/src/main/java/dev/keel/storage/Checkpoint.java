package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.storage.catalog.SegmentCatalog;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.journal.JournalFileStart;
import dev.keel.storage.sorted.SortedFileSet;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * A durable snapshot of the segment catalog and the sorted file set. A recovery replays the journal
 * on top of it, so older journal files can be deleted.
 *
 * @param keepFrom the oldest journal file that is still needed, perhaps only for a Raft log
 * @param sortedUnits how many journal units the catalog and the sorted files cover
 */
record Checkpoint(
    JournalFileStart keepFrom, long sortedUnits, SortedFileSet fileSet, SegmentCatalog catalog) {
  private static final String NAME = FileKind.CHECKPOINT.fileName(0);

  /** Reads the last checkpoint, afresh each time. A new disk has an empty one. */
  static Checkpoint read(Disk disk, LongConsumer sizeBytes) {
    if (!disk.list().contains(NAME)) {
      return new Checkpoint(
          JournalFileStart.FIRST, 0, new SortedFileSet(List.of()), new SegmentCatalog());
    }
    try (DiskFile file = disk.open(NAME)) {
      long sortedUnits = FileKind.CHECKPOINT.readHeader(file, NAME);
      ByteBuffer in = readBody(file);
      sizeBytes.accept(FileKind.HEADER_BYTES + in.remaining());
      JournalFileStart keepFrom = new JournalFileStart(in.getLong(), in.getLong());
      return new Checkpoint(keepFrom, sortedUnits, SortedFileSet.get(in), SegmentCatalog.get(in));
    }
  }

  /** Checks that the checkpoint which was last written is still there, and whole. */
  static void verify(Disk disk) {
    try (DiskFile file = disk.open(NAME)) {
      var unused = FileKind.CHECKPOINT.readHeader(file, NAME);
      var unusedBody = readBody(file);
    }
  }

  /** Checks the length too, since a truncated body of four zeros would pass as an empty chunk. */
  private static ByteBuffer readBody(DiskFile file) {
    int length = Math.toIntExact(file.size() - FileKind.HEADER_BYTES);
    if (length <= ChunkWriter.CHECKSUM_BYTES) {
      throw new DamageException(NAME, "is cut short");
    }
    return ChunkReader.read(file, NAME, FileKind.HEADER_BYTES, length);
  }

  /** Replaces the last checkpoint, atomically and durably. Returns its size. */
  long write(Disk disk, ByteBuffer buffer) {
    long bytes;
    String temporary = FileKind.CHECKPOINT.temporaryName(0);
    try (DiskFile file = disk.open(temporary)) {
      file.truncate(0);
      ChunkWriter out = new ChunkWriter(file, 0, buffer);
      FileKind.CHECKPOINT.writeHeader(out, sortedUnits);
      out.putLong(keepFrom.number());
      out.putLong(keepFrom.unit());
      fileSet.put(out);
      catalog.put(out);
      out.endChunk();
      out.flush();
      bytes = out.offset();
    } catch (DiskFullException e) {
      disk.delete(temporary);
      throw e;
    }
    disk.rename(temporary, NAME);
    disk.flushDirectory();
    return bytes;
  }

  /** Deletes the storage files that this checkpoint does not need, which a crash left behind. */
  void deleteUnreferencedFiles(Disk disk) {
    Set<String> needed = new HashSet<>(List.of(NAME));
    fileSet.files().forEach(file -> needed.add(file.name()));
    fileSet.retainedFiles().forEach(retainedFile -> needed.add(retainedFile.name()));
    FileKind.JOURNAL.numbers(disk).stream()
        .filter(number -> number >= keepFrom.number())
        .forEach(number -> needed.add(FileKind.JOURNAL.fileName(number)));
    for (String name : disk.list()) {
      if (!needed.contains(name) && Stream.of(FileKind.values()).anyMatch(k -> k.owns(name))) {
        disk.delete(name);
      }
    }
    disk.flushDirectory();
  }
}
