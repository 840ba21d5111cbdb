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
 * What makes the journal's older files needless: the outcome of all the changes in them.
 *
 * @param keepFrom the oldest journal file that is still needed, perhaps only for a ledger
 * @param sortedUnits how many units have had their changes put in the catalog and on the shelf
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

  /** Four zeros pass for an empty chunk, and a body that is cut short can be just those. */
  private static ByteBuffer readBody(DiskFile file) {
    int length = Math.toIntExact(file.size() - FileKind.HEADER_BYTES);
    if (length <= ChunkWriter.CHECKSUM_BYTES) {
      throw new DamageException(NAME, "is cut short");
    }
    return ChunkReader.read(file, NAME, FileKind.HEADER_BYTES, length);
  }

  /** Takes the place of the last checkpoint, durably and in one step. Returns its size. */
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

  /** Deletes what a crash left half made or half deleted. */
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
