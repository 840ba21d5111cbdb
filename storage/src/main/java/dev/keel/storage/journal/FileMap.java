package dev.keel.storage.journal;

import static java.util.Objects.requireNonNull;

import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.FileKind;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Where the large batches on the tape lie in one of the journal's files. */
public final class FileMap {
  private final long number;

  /** For each unit that has large batches: its address on the tape, and its offset in the file. */
  private final NavigableMap<Long, Long> offsets = new TreeMap<>();

  private long bytes = FileKind.HEADER_BYTES;
  private long largeBytes;
  private boolean damaged;

  public FileMap(long number) {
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
  public void add(Unit unit) {
    long offset = bytes + UnitHeader.BYTES + Long.BYTES;
    for (Entry entry : unit.entries()) {
      if (entry instanceof Changes changes && changes.largeBytes() > 0) {
        offsets.put(changes.from(), offset);
        largeBytes += changes.largeBytes();
      }
      offset += entry.sizeBytes();
    }
    bytes = offset + ChunkWriter.CHECKSUM_BYTES;
  }

  public void onDamaged() {
    damaged = true;
  }

  public boolean isWorthKeeping() {
    return !damaged && isWorthKeeping(largeBytes, bytes);
  }

  /** Whether a large batch, which is in no later file, is in this one. */
  public boolean holds(long address) {
    return !offsets.isEmpty() && address >= offsets.firstKey();
  }

  public long offsetOf(long address) {
    Map.Entry<Long, Long> unit = requireNonNull(offsets.floorEntry(address));
    return unit.getValue() + address - unit.getKey();
  }
}
