package dev.keel.storage.journal;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.FileKind;
import java.nio.ByteBuffer;
import java.util.List;

/** One of the journal's files, open for writing. */
final class JournalFile {
  private final long number;
  private final long salt;
  private final DiskFile file;

  private long flushedBytes = FileKind.HEADER_BYTES;

  private JournalFile(long number, long salt, DiskFile file) {
    this.number = number;
    this.salt = salt;
    this.file = file;
  }

  /**
   * Makes a journal file out of the file named {@code temporary}, whatever that holds. It is
   * renamed only once its header is flushed, so a bad header is always damage.
   */
  static JournalFile create(Disk disk, String temporary, long number, long salt) {
    JournalFile created = new JournalFile(number, salt, disk.openUncached(temporary));
    try {
      ChunkWriter out =
          new ChunkWriter(created.file, 0, ByteBuffer.allocate(FileKind.HEADER_BYTES));
      FileKind.JOURNAL.writeHeader(out, salt);
      out.flush();
      disk.rename(temporary, FileKind.JOURNAL.fileName(number));
    } catch (DiskFullException e) {
      created.close();
      disk.delete(temporary);
      throw e;
    }
    disk.flushDirectory();
    return created;
  }

  long number() {
    return number;
  }

  long usedBytes() {
    return flushedBytes;
  }

  /** Writes a group after the last, and flushes it. If that fails, it can be written again. */
  void write(List<JournalUnit> group, ByteBuffer buffer) {
    ChunkWriter out = new ChunkWriter(file, flushedBytes, buffer);
    for (JournalUnit unit : group) {
      put(out, unit, group.getFirst().number());
    }
    out.flush();
    flushedBytes = out.offset();
  }

  private void put(ChunkWriter out, JournalUnit unit, long flushedUnits) {
    new JournalUnitHeader(unit.number(), flushedUnits, unit.bodyBytes()).put(out, salt);
    out.putLong(JournalUnitHeader.bodySalt(salt));
    for (JournalEntry entry : unit.entries()) {
      entry.put(out);
    }
    out.endChunk();
  }

  void close() {
    file.close();
  }
}
