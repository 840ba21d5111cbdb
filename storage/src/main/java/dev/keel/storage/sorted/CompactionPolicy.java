package dev.keel.storage.sorted;

import dev.keel.storage.space.DiskUsage;
import java.util.List;
import java.util.Optional;

/** Chooses which sorted files to compact, given their garbage, their sizes and the free space. */
record CompactionPolicy(SortedFileSettings settings, DiskUsage usage) {
  /**
   * No compaction takes more than this fraction of the free space, so a small disk has only small
   * files.
   */
  private static final int FREE_SPACE_DIVISOR = 8;

  /** Whether so much of a file may be dead that its index should be read to find out. */
  boolean needsDeadByteCount(SortedFile file) {
    return !file.damaged() && file.deadBytesAtMost() >= worthFreeing(file);
  }

  /**
   * For a file whose dead bytes have been counted. The threshold is lower, or a file just under it
   * would be recounted very often.
   */
  boolean needsRewrite(SortedFile file) {
    return file.deadBytesAtMost() * 5 >= worthFreeing(file) * 4;
  }

  boolean hasSpaceToRewrite(SortedFile file) {
    double liveShare = 1 - (double) file.deadBytesAtMost() / file.bytes();
    return file.sizeBytes() * liveShare <= usage.freeBytes();
  }

  /** The oldest run of adjacent files, all of one tier, that is worth compacting into one. */
  Optional<List<SortedFile>> nextCompaction(List<SortedFile> files) {
    for (int first = 0; first + settings.compactionWidth() <= files.size(); first++) {
      List<SortedFile> run = files.subList(first, first + settings.compactionWidth());
      if (isWorthCompacting(run) && run.stream().noneMatch(SortedFile::damaged)) {
        return Optional.of(run);
      }
    }
    return Optional.empty();
  }

  private long worthFreeing(SortedFile file) {
    return Math.ceilDiv(file.bytes(), usage.isTight() ? 16 : 2);
  }

  /** Large files with long runs of each segment already read well, and are left alone. */
  private boolean isWorthCompacting(List<SortedFile> run) {
    long bytes = 0;
    long segments = 0;
    for (SortedFile file : run) {
      if (file.tier() != run.getFirst().tier()) {
        return false;
      }
      bytes += file.bytes();
      segments += file.segments();
    }
    boolean small = bytes / run.size() < settings.smallFileBytes();
    boolean scattered = bytes / segments < settings.longRunBytes();
    long spareBytes = (usage.freeBytes() - usage.keptBytes()) / FREE_SPACE_DIVISOR;
    return bytes <= Math.min(settings.largestFileBytes(), spareBytes) && (small || scattered);
  }
}
