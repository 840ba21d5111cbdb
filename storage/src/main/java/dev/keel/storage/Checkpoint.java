package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.storage.catalog.Catalog;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.Chunks;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.journal.FileStart;
import dev.keel.storage.sorted.Shelf;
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
record Checkpoint(FileStart keepFrom, long sortedUnits, Shelf shelf, Catalog catalog) {
  private static final String NAME = FileKind.CHECKPOINT.fileName(0);

  /** Reads the last checkpoint, afresh each time. A new disk has an empty one. */
  static Checkpoint read(Disk disk, LongConsumer sizeBytes) {
    if (!disk.list().contains(NAME)) {
      return new Checkpoint(FileStart.FIRST, 0, new Shelf(List.of()), new Catalog());
    }
    try (DiskFile file = disk.open(NAME)) {
      long sortedUnits = FileKind.CHECKPOINT.readHeader(file, NAME);
      ByteBuffer in = readBody(file);
      sizeBytes.accept(FileKind.HEADER_BYTES + in.remaining());
      FileStart keepFrom = new FileStart(in.getLong(), in.getLong());
      return new Checkpoint(keepFrom, sortedUnits, Shelf.get(in), Catalog.get(in));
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
    return Chunks.read(file, NAME, FileKind.HEADER_BYTES, length);
  }

  /** Takes the place of the last checkpoint, durably and in one step. Returns its size. */
  long write(Disk disk, ByteBuffer buffer) {
    long bytes;
    String draft = FileKind.CHECKPOINT.draftName(0);
    try (DiskFile file = disk.open(draft)) {
      file.truncate(0);
      ChunkWriter out = new ChunkWriter(file, 0, buffer);
      FileKind.CHECKPOINT.writeHeader(out, sortedUnits);
      out.putLong(keepFrom.number());
      out.putLong(keepFrom.unit());
      shelf.put(out);
      catalog.put(out);
      out.endChunk();
      out.flush();
      bytes = out.offset();
    } catch (DiskFullException e) {
      disk.delete(draft);
      throw e;
    }
    disk.rename(draft, NAME);
    disk.flushDirectory();
    return bytes;
  }

  /** Deletes what a crash left half made or half deleted. */
  void deleteStrays(Disk disk) {
    Set<String> needed = new HashSet<>(List.of(NAME));
    shelf.files().forEach(file -> needed.add(file.name()));
    shelf.annexes().forEach(annex -> needed.add(annex.name()));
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
