package dev.keel.storage.journal;

import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.FileKind;
import java.util.Arrays;

/**
 * Maps write buffer addresses to offsets in one journal file, so that a sorted file can point to
 * batches there instead of copying them.
 */
public final class JournalFileMap {
  private final long number;

  // For each unit that has changes: its address in the write buffer, and its offset in the file.
  private long[] addresses = new long[1];
  private long[] offsets = new long[1];
  private int units;

  private long bytes = FileKind.HEADER_BYTES;
  private long keepableBytes;
  private boolean damaged;

  public JournalFileMap(long number) {
    this.number = number;
  }

  /** Whether so much of a file is wanted that keeping all of it is better than copying that. */
  public static boolean isWorthKeeping(long wantedBytes, long fileBytes) {
    return 4 * wantedBytes >= 3 * fileBytes;
  }

  public long number() {
    return number;
  }

  /** How much of the file has been written. */
  public long bytes() {
    return bytes;
  }

  /** Takes the file's next unit. It must be shown them all. */
  public void add(JournalUnit unit) {
    long offset = bytes + JournalUnitHeader.BYTES + Long.BYTES;
    for (JournalEntry entry : unit.entries()) {
      if (entry instanceof ChangeBatch changes && changes.sizeBytes() > 0) {
        addUnit(changes.from(), offset);
        keepableBytes += changes.keepableBytes();
      }
      offset += entry.sizeBytes();
    }
    bytes = offset + ChunkWriter.CHECKSUM_BYTES;
  }

  public void onDamaged() {
    damaged = true;
  }

  public boolean isWorthKeeping() {
    return !damaged && isWorthKeeping(keepableBytes, bytes);
  }

  /** Whether a batch, which is in no later file, is in this one. */
  public boolean holds(long address) {
    return units > 0 && address >= addresses[0];
  }

  public long offsetOf(long address) {
    int found = Arrays.binarySearch(addresses, 0, units, address);
    int unit = found >= 0 ? found : -found - 2;
    return offsets[unit] + address - addresses[unit];
  }

  private void addUnit(long address, long offset) {
    if (units == addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * units);
      offsets = Arrays.copyOf(offsets, 2 * units);
    }
    addresses[units] = address;
    offsets[units++] = offset;
  }
}
