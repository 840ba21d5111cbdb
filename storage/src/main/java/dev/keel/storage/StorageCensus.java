package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.storage.sorted.SortedFile;
import java.util.List;

/**
 * Counts of the files that a disk's last checkpoint names, for tools and tests.
 *
 * @param mergedFiles the sorted files whose runs compaction has merged
 * @param mergedInPlaceFiles those of them whose long blocks it did not copy
 * @param filesOfSeveralRuns the sorted files whose runs are yet to be merged
 */
public record StorageCensus(
    int sortedFiles,
    long mergedFiles,
    long mergedInPlaceFiles,
    long filesOfSeveralRuns,
    int catalogFiles) {
  /** Blocks. The storage engine must be stopped, or the disk a copy. */
  public static StorageCensus of(Disk disk) {
    Checkpoint checkpoint =
        Checkpoint.read(disk, StorageSettings.DEFAULT.sorted(), bytes -> {}).get();
    List<SortedFile> files = checkpoint.fileSet().files();
    return new StorageCensus(
        files.size(),
        files.stream().filter(file -> file.tier() > 0).count(),
        files.stream().filter(SortedFile::mergedInPlace).count(),
        files.stream().filter(file -> file.runs().size() > 1).count(),
        checkpoint.catalog().files().files().size());
  }
}
