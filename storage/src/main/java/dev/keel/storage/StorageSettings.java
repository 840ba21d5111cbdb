package dev.keel.storage;

import static dev.keel.protocol.Invariant.check;

import dev.keel.storage.format.WriteBuffer;
import dev.keel.storage.journal.JournalSettings;
import dev.keel.storage.sorted.SortedFileSettings;
import java.time.Duration;

/**
 * The storage engine's sizes and rates. Files stay readable when any of them changes.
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
          new JournalSettings(
              /* fileBytes= */ 32 * MIB, /* filesKept= */ 8, /* bufferBytes= */ 2 * MIB),
          new SortedFileSettings(
              /* blockBytes= */ 32 * KIB,
              /* blocksPerPage= */ 128,
              /* stepBytes= */ 2 * MIB,
              /* compactionWidth= */ 16,
              /* youngFiles= */ 1024,
              /* smallFileBytes= */ 8 * MIB,
              /* largestFileBytes= */ 2048L * MIB,
              /* smallBatchBytes= */ 512,
              /* largeBatchBytes= */ 16 * KIB,
              /* openFiles= */ 32,
              /* catalogRows= */ 2048),
          /* sortBytes= */ 32 * MIB,
          /* sortPeriod= */ Duration.ofSeconds(10),
          /* cacheBytes= */ 48 * MIB,
          /* overloadBytes= */ 128 * MIB,
          /* headroomBytes= */ 128 * MIB,
          /* scrubBytesPerSecond= */ 8 * MIB,
          /* readers= */ 2);

  /** For tests: a few hundred kB go through rolling, sorting, compaction and eviction. */
  public static final StorageSettings TINY =
      new StorageSettings(
          new JournalSettings(
              /* fileBytes= */ 16 * KIB, /* filesKept= */ 3, /* bufferBytes= */ 4 * KIB),
          new SortedFileSettings(
              /* blockBytes= */ 512,
              /* blocksPerPage= */ 4,
              /* stepBytes= */ 4 * KIB,
              /* compactionWidth= */ 3,
              /* youngFiles= */ 48,
              /* smallFileBytes= */ 4 * KIB,
              /* largestFileBytes= */ 128 * KIB,
              /* smallBatchBytes= */ 1_500,
              /* largeBatchBytes= */ 2 * KIB,
              /* openFiles= */ 3,
              /* catalogRows= */ 4),
          /* sortBytes= */ 16 * KIB,
          /* sortPeriod= */ Duration.ofSeconds(1),
          /* cacheBytes= */ 24 * KIB,
          /* overloadBytes= */ 256 * KIB,
          /* headroomBytes= */ 512 * KIB,
          /* scrubBytesPerSecond= */ 256 * KIB,
          /* readers= */ 2);

  /** For simulating hundreds of brokers in one heap. */
  public static final StorageSettings SMALL =
      new StorageSettings(
          new JournalSettings(512 * KIB, 8, 64 * KIB),
          DEFAULT.sorted(),
          256 * KIB,
          DEFAULT.sortPeriod(),
          512 * KIB,
          16 * MIB,
          4 * MIB,
          64 * KIB,
          1);

  public StorageSettings {
    check(
        Math.max(sortBytes, cacheBytes) < overloadBytes,
        "storage is overloaded only when there is something to sort and nothing to evict");
  }

  WriteBuffer newWriteBuffer() {
    return new WriteBuffer(Math.min(LARGEST_PAGE_BYTES, journal.bufferBytes()));
  }

  public StorageSettings withSorted(SortedFileSettings other) {
    return new StorageSettings(
        journal,
        other,
        sortBytes,
        sortPeriod,
        cacheBytes,
        overloadBytes,
        headroomBytes,
        scrubBytesPerSecond,
        readers);
  }

  public StorageSettings withOverloadBytes(long bytes) {
    return new StorageSettings(
        journal,
        sorted,
        sortBytes,
        sortPeriod,
        cacheBytes,
        bytes,
        headroomBytes,
        scrubBytesPerSecond,
        readers);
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
