package dev.keel.storage.journal;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.format.ScrubPass;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * One scrub pass over the journal files that a recovery would need. Nothing else reads these files
 * while the broker runs, and only while it runs can their damage be repaired from memory.
 */
public final class JournalScrub implements ScrubPass {
  /** A file, and the number after that of the last unit known to be flushed in it. */
  public record FlushedFile(JournalFileStart file, long endUnit) {}

  private final Disk disk;
  private final JournalFilePreallocator preallocator;
  private final BiConsumer<Long, DamageException> onDamage;
  private final NavigableMap<Long, FlushedFile> files = new TreeMap<>();
  private long offset = FileKind.HEADER_BYTES;
  private long checkedUnits;

  /**
   * Reused for the whole pass, since the garbage collector treats so large a buffer as a humongous
   * object.
   */
  private ByteBuffer window = ByteBuffer.allocate(0);

  /** {@code onDamage} hears the number of each file that is damaged. */
  public JournalScrub(
      Disk disk,
      JournalFilePreallocator preallocator,
      List<FlushedFile> filled,
      BiConsumer<Long, DamageException> onDamage) {
    this.disk = disk;
    this.preallocator = preallocator;
    this.onDamage = onDamage;
    // A recovery reads the header even of a file that has no units.
    for (long number : FileKind.JOURNAL.numbers(disk)) {
      if (!preallocator.isReleased(number)) {
        files.put(number, new FlushedFile(new JournalFileStart(number, 0), 0));
      }
    }
    filled.forEach(each -> files.put(each.file().number(), each));
  }

  @Override
  public boolean step(int bytes) {
    if (!files.isEmpty()) {
      long number = files.firstKey();
      try {
        if (preallocator.isReleased(number) || checkSome(files.firstEntry().getValue(), bytes)) {
          finishFile();
        }
      } catch (DamageException e) {
        onDamage.accept(number, e);
        finishFile();
      }
    }
    return !files.isEmpty();
  }

  /** Says whether it came to the file's end. */
  private boolean checkSome(FlushedFile filled, int bytes) {
    String name = FileKind.JOURNAL.fileName(filled.file().number());
    try (DiskFile file = disk.openUncached(name)) {
      long salt = FileKind.JOURNAL.readHeader(file, name);
      window =
          ChunkReader.readUnchecked(
              file, name, offset, window.capacity() == bytes ? window : ByteBuffer.allocate(bytes));
      for (int at = 0; filled.file().unit() + checkedUnits < filled.endUnit(); checkedUnits++) {
        if (at > bytes - JournalUnitHeader.BYTES) {
          return false;
        }
        JournalUnitHeader header =
            JournalUnitHeader.find(window, at, salt)
                .orElseThrow(() -> new DamageException(name, "is damaged at byte " + offset));
        if (ChunkReader.find(window, at + JournalUnitHeader.BYTES, header.bodyBytes()).isEmpty()) {
          // It is damaged, or else it reaches beyond the window.
          var unused =
              ChunkReader.read(file, name, offset + JournalUnitHeader.BYTES, header.bodyBytes());
        }
        at += JournalUnitHeader.BYTES + header.bodyBytes();
        offset += JournalUnitHeader.BYTES + header.bodyBytes();
      }
      return true;
    }
  }

  private void finishFile() {
    files.pollFirstEntry();
    offset = FileKind.HEADER_BYTES;
    checkedUnits = 0;
  }
}
