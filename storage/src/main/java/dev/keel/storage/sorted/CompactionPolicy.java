package dev.keel.storage.sorted;

import dev.keel.storage.space.DiskUsage;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Chooses which sorted file grows, and which are compacted. The newest file takes runs until it is
 * full, and then its runs are merged, usually in place. So a busy broker's files reach the largest
 * size with no record copied. Small files are merged in tiers, and old files by size alone, so that
 * their number follows from the bytes stored whatever the traffic was. Only adjacent files are
 * merged, so a file covers one stretch of time, and retention drops old files whole.
 */
record CompactionPolicy(SortedFileSettings settings, DiskUsage usage, DeadBytes deadBytes) {
  /**
   * No compaction takes more than this fraction of the free space, so a small disk has only small
   * files.
   */
  private static final int FREE_SPACE_DIVISOR = 8;

  /** Merging a file's runs may write at most this fraction of the free space. */
  private static final int RUN_MERGE_SPACE_DIVISOR = 4;

  /** A merge in place may leave at most this fraction of a file unused. */
  private static final int UNUSED_DIVISOR = 4;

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
    return file.sizeBytes() * (1 - deadShare(file)) <= usage.freeBytes();
  }

  /**
   * Once deletions have reached a file, new records in it would keep it from being dropped whole.
   */
  boolean mayGrow(SortedFile newest, long addedBytes) {
    return newest.tier() == 0
        && !newest.damaged()
        && newest.retainedFile().isEmpty()
        && deadBytes.atMost(newest) == 0
        && newest.runs().size() < settings.widestMerge()
        && newest.sizeBytes() + addedBytes <= outputLimit();
  }

  /** The short blocks that a merge in place joins leave their old space unused. */
  boolean mergesInPlace(List<SortedFile> inputs) {
    SortedFile file = inputs.getFirst();
    return inputs.size() == 1 && file.shortBlockBytes() * UNUSED_DIVISOR <= file.bytes();
  }

  /** The next adjacent files whose runs are to be merged into one. */
  Optional<List<SortedFile>> nextCompaction(List<SortedFile> files) {
    int old = Math.max(0, files.size() - settings.youngFiles());
    return nextWithSeveralRuns(files.subList(0, Math.max(0, files.size() - 1)))
        .or(() -> nextTierMerge(files.subList(old, files.size())))
        .or(() -> nextMergeOfOld(files.subList(0, old)));
  }

  /**
   * Thousands of topics share a file, so one may be a tiny part of it. While records are refused
   * even that is worth freeing, but last, and from the file with most to gain first.
   */
  Optional<SortedFile> lastResort(List<SortedFile> files) {
    return usage.refusesRecords()
        ? files.stream()
            .filter(file -> !file.damaged() && deadBytes.atMost(file) > 0)
            .filter(this::hasSpaceToRewrite)
            .max(Comparator.comparingDouble(this::deadShare))
        : Optional.empty();
  }

  private double deadShare(SortedFile file) {
    return (double) deadBytes.atMost(file) / file.bytes();
  }

  private long worthFreeing(SortedFile file) {
    return Math.ceilDiv(file.bytes(), usage.isTight() ? 16 : 2);
  }

  private Optional<List<SortedFile>> nextWithSeveralRuns(List<SortedFile> full) {
    return full.stream()
        .filter(file -> file.runs().size() > 1 && !file.damaged())
        .filter(file -> file.bytes() <= spareBytes() / RUN_MERGE_SPACE_DIVISOR)
        .findFirst()
        .map(List::of);
  }

  private Optional<List<SortedFile>> nextTierMerge(List<SortedFile> young) {
    for (int first = 0; first + settings.compactionWidth() <= young.size(); first++) {
      List<SortedFile> files = young.subList(first, first + settings.compactionWidth());
      if (isFullTier(files)) {
        return Optional.of(files);
      }
    }
    return Optional.empty();
  }

  /** Large files are left alone while young, so a short retention never copies them. */
  private boolean isFullTier(List<SortedFile> files) {
    long bytes = 0;
    for (SortedFile file : files) {
      bytes += file.bytes();
      if (file.tier() != files.getFirst().tier() || !isMergeable(file) || bytes > outputLimit()) {
        return false;
      }
    }
    return bytes / files.size() < settings.smallFileBytes();
  }

  private static boolean isMergeable(SortedFile file) {
    return !file.damaged() && file.runs().size() == 1;
  }

  /**
   * The oldest adjacent files that have no room for another. No input may be over two thirds of the
   * output, so a record's file grows by half each time that the record is written again.
   */
  private Optional<List<SortedFile>> nextMergeOfOld(List<SortedFile> old) {
    long limit = outputLimit();
    int width = settings.widestMerge();
    for (int first = 0; first < old.size(); first++) {
      long bytes = 0;
      long largest = 0;
      int end = first;
      for (; end < old.size() && end - first < width; end++) {
        SortedFile file = old.get(end);
        if (!isMergeable(file) || bytes + file.bytes() > limit) {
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
    return Math.min(settings.largestFileBytes(), spareBytes() / FREE_SPACE_DIVISOR);
  }

  private long spareBytes() {
    return usage.freeBytes() - usage.keptBytes();
  }
}
