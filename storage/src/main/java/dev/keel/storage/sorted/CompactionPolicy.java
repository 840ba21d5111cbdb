package dev.keel.storage.sorted;

import dev.keel.storage.space.DiskUsage;
import java.util.List;
import java.util.Optional;

/**
 * Chooses which sorted files to compact. Only adjacent files are merged, so a file covers one
 * stretch of time, and retention drops old files whole. Young files are merged in tiers. Old files
 * are merged by size alone, up to the largest, so that their number follows from the bytes stored
 * whatever the traffic was.
 */
record CompactionPolicy(SortedFileSettings settings, DiskUsage usage, DeadBytes deadBytes) {
  /**
   * No compaction takes more than this fraction of the free space, so a small disk has only small
   * files.
   */
  private static final int FREE_SPACE_DIVISOR = 8;

  /** A merge of old files has at most this many times the inputs of a tier's merge. */
  private static final int OLD_WIDTH_FACTOR = 4;

  boolean needsDeadByteCount(SortedFile file) {
    return deadBytes.atMost(file) >= worthFreeing(file);
  }

  /**
   * For a file whose dead bytes have been counted. The threshold is lower, or a file just under it
   * would be recounted very often.
   */
  boolean needsRewrite(SortedFile file) {
    return deadBytes.atMost(file) * 5 >= worthFreeing(file) * 4;
  }

  boolean hasSpaceToRewrite(SortedFile file) {
    double liveShare = 1 - (double) deadBytes.atMost(file) / file.bytes();
    return file.sizeBytes() * liveShare <= usage.freeBytes();
  }

  /** The next run of adjacent files to merge into one. */
  Optional<List<SortedFile>> nextCompaction(List<SortedFile> files) {
    int old = Math.max(0, files.size() - settings.youngFiles());
    return nextTierMerge(files.subList(old, files.size()))
        .or(() -> nextMergeOfOld(files.subList(0, old)));
  }

  private long worthFreeing(SortedFile file) {
    return Math.ceilDiv(file.bytes(), usage.isTight() ? 16 : 2);
  }

  private Optional<List<SortedFile>> nextTierMerge(List<SortedFile> young) {
    for (int first = 0; first + settings.compactionWidth() <= young.size(); first++) {
      List<SortedFile> run = young.subList(first, first + settings.compactionWidth());
      if (isFullTier(run)) {
        return Optional.of(run);
      }
    }
    return Optional.empty();
  }

  /** Retained journal files are left alone while young, so a short retention writes them once. */
  private boolean isFullTier(List<SortedFile> run) {
    long bytes = 0;
    boolean retains = false;
    for (SortedFile file : run) {
      bytes += file.bytes();
      retains |= file.retainedFile().isPresent();
      if (file.tier() != run.getFirst().tier() || file.damaged() || bytes > outputLimit()) {
        return false;
      }
    }
    return !retains || bytes / run.size() < settings.smallFileBytes();
  }

  /**
   * The oldest run that can take no further file. No input may be over two thirds of the output, so
   * a record's file grows by half each time that the record is written again.
   */
  private Optional<List<SortedFile>> nextMergeOfOld(List<SortedFile> old) {
    long limit = outputLimit();
    int width = OLD_WIDTH_FACTOR * settings.compactionWidth();
    for (int first = 0; first < old.size(); first++) {
      long bytes = 0;
      long largest = 0;
      int end = first;
      for (; end < old.size() && end - first < width; end++) {
        SortedFile file = old.get(end);
        if (file.damaged() || bytes + file.bytes() > limit) {
          break;
        }
        bytes += file.bytes();
        largest = Math.max(largest, file.bytes());
      }
      if (end == old.size()) {
        break;
      }
      if (end > first && 3 * largest <= 2 * bytes) {
        return Optional.of(old.subList(first, end));
      }
    }
    return Optional.empty();
  }

  private long outputLimit() {
    long spareBytes = (usage.freeBytes() - usage.keptBytes()) / FREE_SPACE_DIVISOR;
    return Math.min(settings.largestFileBytes(), spareBytes);
  }
}
