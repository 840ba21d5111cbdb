package dev.keel.storage.journal;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.Mark;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.format.UnknownFormatException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reads the journal back at startup. Each file counts up to its first incomplete unit. That is a
 * torn tail, unless there is evidence that the unit had been flushed: a later unit in the file that
 * says so, a later file that begins beyond it, the checkpoint, or the {@link FlushWatermarkFile}.
 * Then it is damage.
 */
public final class JournalReplay {
  /** A whole unit, as it lies in its file. */
  public record ReplayedUnit(JournalFileStart file, long number, ByteBuffer entries) {}

  private final Disk disk;
  private final Consumer<ReplayedUnit> onUnit;
  private long nextUnit;

  /** The file that would have held the next unit. */
  private long lastUsedFile;

  /** Where the last group begins in the file that is being read. */
  private long lastGroupOffset;

  private JournalReplay(Disk disk, JournalFileStart from, Consumer<ReplayedUnit> onUnit) {
    this.disk = disk;
    this.onUnit = onUnit;
    this.nextUnit = from.unit();
    this.lastUsedFile = from.number();
  }

  /**
   * Gives each whole unit to {@code onUnit}, which must copy any bytes that it keeps.
   *
   * @param flushedUnits how many units are known, by other means, to have been flushed
   * @return where the journal is to carry on
   */
  public static JournalFileStart run(
      Disk disk, JournalFileStart from, long flushedUnits, Consumer<ReplayedUnit> onUnit) {
    JournalReplay replay = new JournalReplay(disk, from, onUnit);
    long nextFile = from.number();
    for (long number : FileKind.JOURNAL.numbers(disk)) {
      if (number >= from.number()) {
        replay.readFile(number);
        nextFile = number + 1;
      }
    }
    replay.requireUnits(flushedUnits);
    return new JournalFileStart(nextFile, replay.nextUnit);
  }

  private void readFile(long number) {
    String name = FileKind.JOURNAL.fileName(number);
    try (DiskFile file = disk.open(name)) {
      long salt = FileKind.JOURNAL.readHeader(file, name);
      // A file has no upper size: it grows for as long as no other can be made.
      var window = new FileWindow(file);
      var start = new JournalFileStart(number, nextUnit);
      long end = UnknownFormatException.whileDecoding(name, () -> readUnits(start, window, salt));
      if (hasProofOfFlushBeyond(end, window, salt)) {
        throw new DamageException(name, "is damaged at byte " + end);
      }
      // The last group may be only in the page cache, yet it will be taken as durable. If its
      // flush failed, the kernel holds those pages to be clean, so they must be written again.
      for (long offset = lastGroupOffset; offset < end; offset += FileWindow.BYTES) {
        int length = (int) Math.min(FileWindow.BYTES, end - offset);
        file.write(offset, window.from(offset, length).limit(length));
      }
      file.flush();
    }
  }

  /** Returns the offset after the last whole unit. */
  private long readUnits(JournalFileStart file, FileWindow window, long salt) {
    long offset = FileKind.HEADER_BYTES;
    lastGroupOffset = offset;
    while (true) {
      JournalUnitHeader header =
          JournalUnitHeader.find(window.from(offset, JournalUnitHeader.BYTES), 0, salt)
              .orElse(null);
      if (header == null) {
        return offset;
      }
      requireUnits(header.number());
      ByteBuffer rest = window.from(offset + JournalUnitHeader.BYTES, header.bodyBytes());
      ByteBuffer body = ChunkReader.find(rest, 0, header.bodyBytes()).orElse(null);
      if (body == null || body.getLong() != JournalUnitHeader.bodySalt(salt)) {
        Mark.REPLAY_MEETS_A_TORN_UNIT.reach();
        return offset;
      }
      check(header.number() == nextUnit, "no unit is in the journal twice");
      if (header.flushedUnits() == header.number()) {
        lastGroupOffset = offset;
      }
      onUnit.accept(new ReplayedUnit(file, nextUnit++, body));
      lastUsedFile = file.number();
      offset += JournalUnitHeader.BYTES + header.bodyBytes();
    }
  }

  /** Whether some later unit says that the one at {@code end} had been flushed. */
  private boolean hasProofOfFlushBeyond(long end, FileWindow window, long salt) {
    for (long offset = end; offset + JournalUnitHeader.BYTES <= window.fileBytes(); ) {
      ByteBuffer bytes = window.from(offset, JournalUnitHeader.BYTES);
      int places = Math.max(1, bytes.limit() - JournalUnitHeader.BYTES + 1);
      for (int at = 0; at < places; at++) {
        Optional<JournalUnitHeader> beyond = JournalUnitHeader.find(bytes, at, salt);
        if (beyond.isPresent() && beyond.get().flushedUnits() > nextUnit) {
          return true;
        }
      }
      offset += places;
    }
    return false;
  }

  private void requireUnits(long flushedUnits) {
    if (nextUnit < flushedUnits) {
      throw new DamageException(
          FileKind.JOURNAL.fileName(lastUsedFile),
          "has lost writes that were flushed, or the file after it is missing");
    }
  }
}
