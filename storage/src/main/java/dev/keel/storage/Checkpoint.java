package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.storage.catalog.CatalogFileSet;
import dev.keel.storage.catalog.SegmentCatalog;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.format.UnknownFormatException;
import dev.keel.storage.journal.JournalFileStart;
import dev.keel.storage.sorted.DeadBytes;
import dev.keel.storage.sorted.SortedFileSet;
import dev.keel.storage.sorted.SortedFileSettings;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A durable snapshot of the segment catalog and the sorted file set. A recovery replays the journal
 * on top of it, so older journal files can be deleted.
 *
 * @param keepFrom the oldest journal file that is still needed, perhaps only for a Raft log
 * @param sortedUnits how many journal units the catalog and the sorted files cover
 */
record Checkpoint(
    JournalFileStart keepFrom,
    long sortedUnits,
    SortedFileSet fileSet,
    DeadBytes deadBytes,
    SegmentCatalog catalog) {
  private static final String NAME = FileKind.CHECKPOINT.fileName(0);

  /**
   * Reads the last checkpoint and its catalog files. A new disk has an empty one. Each copy that is
   * then supplied has a catalog of its own, and they share the catalog files.
   */
  static Supplier<Checkpoint> read(Disk disk, SortedFileSettings settings, LongConsumer sizeBytes) {
    if (!disk.exists(NAME)) {
      return () ->
          new Checkpoint(
              JournalFileStart.FIRST,
              0,
              SortedFileSet.EMPTY,
              new DeadBytes(),
              new SegmentCatalog(settings.gapBytes(), settings.catalogRows()));
    }
    try (DiskFile file = disk.open(NAME)) {
      long sortedUnits = FileKind.CHECKPOINT.readHeader(file, NAME);
      ByteBuffer body = ChunkReader.readBody(file, NAME);
      sizeBytes.accept(FileKind.HEADER_BYTES + body.remaining());
      Supplier<Checkpoint> copies =
          UnknownFormatException.whileDecoding(
              NAME, () -> decode(disk, settings, sortedUnits, body));
      return () -> UnknownFormatException.whileDecoding(NAME, copies);
    }
  }

  private static Supplier<Checkpoint> decode(
      Disk disk, SortedFileSettings settings, long sortedUnits, ByteBuffer body) {
    JournalFileStart keepFrom = new JournalFileStart(body.getLong(), body.getLong());
    SortedFileSet fileSet = SortedFileSet.get(body);
    CatalogFileSet catalogFiles = CatalogFileSet.open(disk, body);
    return () -> {
      ByteBuffer in = body.slice();
      DeadBytes deadBytes = DeadBytes.get(in);
      SegmentCatalog catalog = SegmentCatalog.get(in, settings.gapBytes(), settings.catalogRows());
      catalog.useFiles(catalogFiles);
      return new Checkpoint(keepFrom, sortedUnits, fileSet, deadBytes, catalog);
    };
  }

  /** Checks that the checkpoint which was last written is still there, and whole on the device. */
  static void verify(Disk disk) {
    try (DiskFile file = disk.openUncached(NAME)) {
      var unused = FileKind.CHECKPOINT.readHeader(file, NAME);
      var unusedBody = ChunkReader.readBody(file, NAME);
    }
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
      catalog.files().put(out);
      deadBytes.put(out);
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
    catalog.files().files().forEach(file -> needed.addAll(file.names()));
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
