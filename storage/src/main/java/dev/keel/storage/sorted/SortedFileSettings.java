package dev.keel.storage.sorted;

/**
 * The sizes of sorted files' blocks and index pages, and the thresholds of compaction.
 *
 * @param blockBytes the size at which a block is closed, and so about the least that a read costs
 * @param blocksPerPage how many blocks one page of the index covers
 * @param stepBytes how much is written between flushes, and compacted between looks at other work
 * @param compactionWidth how many files of one tier are compacted into one of the next
 * @param longRunBytes how much of each segment a file must hold, on average, to need no compaction
 * @param smallFileBytes the size under which files are compacted however long their runs are
 * @param largestFileBytes the size beyond which files are not compacted
 * @param smallBatchBytes the size under which batches are no reason to keep the journal's file
 * @param largeBatchBytes the size from which a batch may stay in the journal's file, whatever lies
 *     around it
 * @param openFiles how many files each reader keeps open
 */
public record SortedFileSettings(
    int blockBytes,
    int blocksPerPage,
    int stepBytes,
    int compactionWidth,
    int longRunBytes,
    int smallFileBytes,
    long largestFileBytes,
    int smallBatchBytes,
    int largeBatchBytes,
    int openFiles) {

  /** The most segments, of equal size, that can share a file and each be dense in it. */
  private static final int DENSE_SEGMENTS = 32;

  /**
   * Whether a segment has so much of a file that reading past the others' batches is no great
   * waste.
   */
  static boolean isDense(long segmentBytes, long fileBytes) {
    return segmentBytes * DENSE_SEGMENTS >= fileBytes;
  }

  /**
   * Guesses, as a batch is appended, whether it is large or its segment will prove dense. The
   * smallest count for nothing: they come from producers with time to spare, and would make the
   * index long.
   *
   * @param gap how many of the broker's appends ago the segment had its last
   */
  public boolean looksWorthKeeping(int batchBytes, long gap) {
    return batchBytes >= largeBatchBytes
        || (batchBytes >= smallBatchBytes && gap <= 2 * DENSE_SEGMENTS);
  }

  /** How much is handed to the disk in one write, or taken from it in one read ahead. */
  public int bufferBytes() {
    return stepBytes / 8;
  }
}
