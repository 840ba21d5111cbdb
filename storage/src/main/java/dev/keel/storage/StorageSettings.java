package dev.keel.storage;

import static dev.keel.protocol.Invariant.check;

import dev.keel.storage.format.WriteBuffer;
import dev.keel.storage.journal.JournalSettings;
import dev.keel.storage.sorted.SortedFileSettings;
import java.time.Duration;

/**
 * The sizes that storage works to. None of them affects what is on disk being readable.
 *
 * @param sortBytes how much memory the unsorted changes take when they are sorted
 * @param sortPeriod how often they are sorted even so, which is what frees an idle broker's space
 * @param cacheBytes how much memory the newest batches keep once they are sorted
 * @param overloadBytes how much memory unsorted batches may take before storage is overloaded
 * @param headroomBytes how much of the disk is kept free of records
 * @param scrubBytesPerSecond how fast files are read in search of damage
 * @param readers how many loops read sorted files
 */
public record StorageSettings(
    JournalSettings journal,
    SortedFileSettings sorted,
    long sortBytes,
    Duration sortPeriod,
    long cacheBytes,
    long overloadBytes,
    long headroomBytes,
    long scrubBytesPerSecond,
    int readers) {
  private static final int KIB = 1 << 10;
  private static final int MIB = 1 << 20;
  private static final int LARGEST_PAGE_BYTES = 64 * KIB;

  public static final StorageSettings DEFAULT =
      new StorageSettings(
          new JournalSettings(32 * MIB, 8, 2 * MIB),
          new SortedFileSettings(
              32 * KIB, 128, 2 * MIB, 16, 16 * KIB, 8 * MIB, 2048L * MIB, 512, 16 * KIB, 32),
          32 * MIB,
          Duration.ofSeconds(10),
          48 * MIB,
          128 * MIB,
          128 * MIB,
          8 * MIB,
          2);

  /** For tests: a few hundred kB go through rolling, sorting, merging and eviction. */
  public static final StorageSettings TINY =
      new StorageSettings(
          new JournalSettings(16 * KIB, 3, 4 * KIB),
          new SortedFileSettings(
              512, 4, 4 * KIB, 3, 4 * KIB, 4 * KIB, 128 * KIB, 1_500, 2 * KIB, 3),
          16 * KIB,
          Duration.ofSeconds(1),
          24 * KIB,
          256 * KIB,
          512 * KIB,
          256 * KIB,
          2);

  public StorageSettings {
    check(
        Math.max(sortBytes, cacheBytes) < overloadBytes,
        "storage is overloaded only when there is something to sort and nothing to evict");
  }

  WriteBuffer newWriteBuffer() {
    return new WriteBuffer(Math.min(LARGEST_PAGE_BYTES, journal.bufferBytes()));
  }

  public StorageSettings withScrubBytesPerSecond(long bytesPerSecond) {
    return new StorageSettings(
        journal,
        sorted,
        sortBytes,
        sortPeriod,
        cacheBytes,
        overloadBytes,
        headroomBytes,
        bytesPerSecond,
        readers);
  }
}
