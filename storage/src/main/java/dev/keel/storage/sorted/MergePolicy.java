package dev.keel.storage.sorted;

import java.util.List;
import java.util.Optional;

/** Decides which files are worth the cost of writing again. */
record MergePolicy(SortedSettings settings) {
  /** Whether so much of a file may be dead that its index should be read to find out. */
  static boolean needsSurvey(SortedFile file) {
    return !file.damaged() && file.deadBytesAtMost() * 2 >= file.bytes();
  }

  /** The bar is lower than for a survey, or a file just under it would be surveyed endlessly. */
  static boolean needsRewrite(SortedFile file, long deadBytes) {
    return deadBytes * 5 >= file.bytes() * 2;
  }

  /** The oldest run of neighbours, all of one tier, that would be better as one file. */
  Optional<List<SortedFile>> nextMerge(List<SortedFile> files) {
    for (int first = 0; first + settings.mergeWidth() <= files.size(); first++) {
      List<SortedFile> run = files.subList(first, first + settings.mergeWidth());
      if (isWorthMerging(run) && run.stream().noneMatch(SortedFile::damaged)) {
        return Optional.of(run);
      }
    }
    return Optional.empty();
  }

  /** Large files of long runs, as a firehose makes, already read well, and are left alone. */
  private boolean isWorthMerging(List<SortedFile> run) {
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
    return bytes <= settings.largestFileBytes() && (small || scattered);
  }
}
