package dev.keel.storage.journal;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.FileKind;

/** One of the journal's files, open for writing. */
final class JournalFile {
  private final long number;
  private final long salt;
  private final DiskFile file;
  private final int bufferBytes;
  private ChunkWriter out;
  private long flushedBytes;

  private JournalFile(long number, long salt, DiskFile file, int bufferBytes) {
    this.number = number;
    this.salt = salt;
    this.file = file;
    this.bufferBytes = bufferBytes;
    this.out = new ChunkWriter(file, 0, bufferBytes);
  }

  /**
   * Makes a journal file out of the file named {@code draft}, whatever that holds. It takes its
   * real name only once its header is flushed, so a bad header is always damage.
   */
  static JournalFile create(Disk disk, String draft, long number, long salt, int bufferBytes) {
    JournalFile created = new JournalFile(number, salt, disk.open(draft), bufferBytes);
    try {
      FileKind.JOURNAL.writeHeader(created.out, salt);
      created.flush();
      disk.rename(draft, FileKind.JOURNAL.fileName(number));
    } catch (DiskFullException e) {
      created.close();
      disk.delete(draft);
      throw e;
    }
    disk.flushDirectory();
    return created;
  }

  long number() {
    return number;
  }

  long usedBytes() {
    return out.offset();
  }

  void write(Unit unit, long flushedUnits) {
    int bodyBytes = Long.BYTES + ChunkWriter.CHECKSUM_BYTES;
    for (Entry entry : unit.entries()) {
      bodyBytes = Math.addExact(bodyBytes, EntryFormat.sizeOf(entry));
    }
    new UnitHeader(unit.number(), flushedUnits, bodyBytes).put(out, salt);
    out.putLong(salt);
    for (Entry entry : unit.entries()) {
      EntryFormat.put(out, entry);
    }
    out.endChunk();
  }

  void flush() {
    out.flush();
    flushedBytes = out.offset();
  }

  /** Goes back to the end of the last flush, so that what follows it can be written again. */
  void rewind() {
    out = new ChunkWriter(file, flushedBytes, bufferBytes);
  }

  void close() {
    file.close();
  }
}
