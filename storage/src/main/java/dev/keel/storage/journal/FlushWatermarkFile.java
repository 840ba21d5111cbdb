package dev.keel.storage.journal;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import java.nio.ByteBuffer;

/**
 * How many units the journal has flushed, kept outside the journal's files, so that a start can
 * tell a lost tail from a torn one.
 *
 * <p>The watermark is written after a group's fsync, so it is never ahead of an undamaged journal.
 * It is fsynced before the group is acknowledged, so it covers every acknowledgment.
 *
 * <p>Two slots, each in a page of its own, are written in turn. A power cut can tear only the one
 * that is being written, and the journal then holds more than the other says. So a broken slot with
 * nothing more in the journal is damage.
 */
public final class FlushWatermarkFile {
  public static final String FILE = "watermark";

  private static final int SLOT_BYTES = Long.BYTES + ChunkWriter.CHECKSUM_BYTES;
  private static final int PAGE_BYTES = 4096;
  private static final long BROKEN = -1;

  private final DiskFile file;
  private final long[] slots;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(SLOT_BYTES);

  private FlushWatermarkFile(DiskFile file, long[] slots) {
    this.file = file;
    this.slots = slots;
  }

  /**
   * Blocks until the watermark covers a journal that has been replayed at least as far as {@link
   * #read}.
   *
   * @throws DamageException if the file cannot show that no flushed unit is missing
   */
  public static FlushWatermarkFile open(Disk disk, long recoveredUnits) {
    long[] slots = readSlots(disk);
    long highest = Math.max(slots[0], slots[1]);
    // The file is whole and durable before the first journal file is made.
    if (highest <= 0 && recoveredUnits == 0 && FileKind.JOURNAL.numbers(disk).isEmpty()) {
      return create(disk);
    }
    if (highest == BROKEN) {
      throw new DamageException(FILE, "is missing or damaged");
    }
    if (recoveredUnits == highest && Math.min(slots[0], slots[1]) == BROKEN) {
      throw new DamageException(FILE, "is damaged, so the journal may have lost writes");
    }
    var watermark = new FlushWatermarkFile(disk.open(FILE), slots);
    if (recoveredUnits > highest) {
      watermark.advanceTo(recoveredUnits);
    } else {
      // The last write may be only in the page cache, and its fsync may have failed.
      watermark.write(1 - watermark.olderSlot(), highest);
    }
    return watermark;
  }

  /** The highest count of units that the file holds, or -1 if it holds none. */
  public static long read(Disk disk) {
    long[] slots = readSlots(disk);
    return Math.max(slots[0], slots[1]);
  }

  /** Blocks until it is durable. After a full disk it can be called again. */
  void advanceTo(long flushedUnits) {
    write(olderSlot(), flushedUnits);
  }

  private int olderSlot() {
    return slots[0] <= slots[1] ? 0 : 1;
  }

  private void write(int slot, long units) {
    ChunkWriter out = new ChunkWriter(file, (long) slot * PAGE_BYTES, buffer);
    out.putLong(units);
    out.endChunk();
    out.flush();
    slots[slot] = units;
  }

  private static FlushWatermarkFile create(Disk disk) {
    var watermark = new FlushWatermarkFile(disk.open(FILE), new long[2]);
    watermark.write(0, 0);
    watermark.write(1, 0);
    disk.flushDirectory();
    return watermark;
  }

  private static long[] readSlots(Disk disk) {
    ByteBuffer contents =
        disk.readAll(FILE).map(bytes -> bytes.buffer()).orElse(ByteBuffer.allocate(0));
    return new long[] {readSlot(contents, 0), readSlot(contents, 1)};
  }

  private static long readSlot(ByteBuffer contents, int slot) {
    return ChunkReader.find(contents, slot * PAGE_BYTES, SLOT_BYTES)
        .map(ByteBuffer::getLong)
        .orElse(BROKEN);
  }
}
