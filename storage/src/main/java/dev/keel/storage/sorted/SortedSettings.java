package dev.keel.storage.sorted;

/**
 * The shape of sorted files.
 *
 * @param blockBytes the size at which a block is closed, and so about the least that a read costs
 * @param pageExtents how many blocks one page of the index covers
 * @param stepBytes how much is written between flushes, and merged between looks at other work
 * @param mergeWidth how many files of one tier are merged into one of the next
 * @param longRunBytes how much of each segment a file must hold, on average, to need no merging
 * @param smallFileBytes the size under which files are merged however long their runs are
 * @param largestFileBytes the size beyond which files are not merged
 * @param largeBatchBytes the size from which a batch may stay in the journal's file
 * @param openFiles how many files each reader keeps open
 */
public record SortedSettings(
    int blockBytes,
    int pageExtents,
    int stepBytes,
    int mergeWidth,
    int longRunBytes,
    int smallFileBytes,
    long largestFileBytes,
    int largeBatchBytes,
    int openFiles) {
  /** How much is handed to the disk in one write, or taken from it in one read ahead. */
  public int bufferBytes() {
    return stepBytes / 8;
  }
}
