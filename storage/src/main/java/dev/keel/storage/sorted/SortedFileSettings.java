package dev.keel.storage.sorted;

/**
 * The sizes of sorted files' blocks and index pages, and the thresholds of compaction.
 *
 * @param blockBytes the size at which a block is closed, and so about the least that a read costs
 * @param blocksPerPage how many blocks one page of the index covers
 * @param stepBytes how much is written between flushes, and compacted between looks at other work
 * @param compactionWidth how many small files of one tier are compacted into one of the next
 * @param youngFiles how many of the newest files are merged only if they are small
 * @param smallFileBytes the size under which young files are merged in tiers
 * @param largestFileBytes the size beyond which a file neither grows nor is merged
 * @param smallBatchBytes the size under which batches are no reason to keep the journal's file
 * @param largeBatchBytes the size from which a batch may stay in the journal's file, whatever lies
 *     around it
 * @param openFiles how many files each reader keeps open
 * @param catalogRows how many complete or deleted copies make a catalog file
 */
public record SortedFileSettings(
    int blockBytes,
    int blocksPerPage,
    int stepBytes,
    int compactionWidth,
    int youngFiles,
    int smallFileBytes,
    long largestFileBytes,
    int smallBatchBytes,
    int largeBatchBytes,
    int openFiles,
    int catalogRows) {

  /** The most segments, of equal size, that can share a file and each be dense in it. */
  private static final int DENSE_SEGMENTS = 32;

  private static final int DEVICE_PAGE_BYTES = 4 << 10;
  private static final int WIDEST_MERGE_FACTOR = 4;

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

  /** The least that a device reads or writes, scaled down if blocks are tiny. */
  int pageBytes() {
    return Math.min(DEVICE_PAGE_BYTES, blockBytes / 2);
  }

  /** Whether reading a block by itself would waste part of a device's page. */
  boolean isShort(IndexEntry block) {
    return block.length() < pageBytes();
  }

  /** The most runs in one file, and so in one merge, which has a buffer for each. */
  int widestMerge() {
    return WIDEST_MERGE_FACTOR * compactionWidth;
  }

  /** How much the broker must take between two of a copy's appends for a read to skip the gap. */
  public long gapBytes() {
    return largestFileBytes / 2;
  }

  /** The same, with other thresholds for what happens as files and copies age. */
  public SortedFileSettings withAging(int youngFiles, long largestFileBytes, int catalogRows) {
    return new SortedFileSettings(
        blockBytes,
        blocksPerPage,
        stepBytes,
        compactionWidth,
        youngFiles,
        smallFileBytes,
        largestFileBytes,
        smallBatchBytes,
        largeBatchBytes,
        openFiles,
        catalogRows);
  }

  /** How much is handed to the disk in one write, or taken from it in one read ahead. */
  public int bufferBytes() {
    return stepBytes / 8;
  }
}
