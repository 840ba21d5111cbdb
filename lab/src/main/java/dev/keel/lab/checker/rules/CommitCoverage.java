package dev.keel.lab.checker.rules;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** One member's commits. Each covers all that the member had received in that life. */
public final class CommitCoverage {
  /**
   * What became of the deliveries of a life that lie below an ordinal.
   *
   * @param triedNanos the earliest start of a commit that covers them and was not refused
   * @param succeededNanos the earliest end of one that succeeded
   */
  public record Cover(int life, long ordinal, long triedNanos, long succeededNanos) {
    public static final Cover NONE = new Cover(0, 0, RecordOutcome.NEVER, RecordOutcome.NEVER);
  }

  private final Cover[] covers;

  /** Commits overlap and end out of order. Each of these speaks of one commit alone. */
  public CommitCoverage(List<Cover> commits) {
    covers = commits.toArray(Cover[]::new);
    Arrays.sort(covers, Comparator.comparingInt(Cover::life).thenComparingLong(Cover::ordinal));
    for (int i = covers.length - 2; i >= 0; i--) {
      Cover own = covers[i];
      Cover later = covers[i + 1];
      if (later.life() == own.life()) {
        covers[i] =
            new Cover(
                own.life(),
                own.ordinal(),
                Math.min(own.triedNanos(), later.triedNanos()),
                Math.min(own.succeededNanos(), later.succeededNanos()));
      }
    }
  }

  /** What became of one delivery. */
  public Cover of(int life, long ordinal) {
    int low = 0;
    for (int high = covers.length; low < high; ) {
      int middle = (low + high) >>> 1;
      Cover cover = covers[middle];
      if (cover.life() < life || (cover.life() == life && cover.ordinal() <= ordinal)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < covers.length && covers[low].life() == life ? covers[low] : Cover.NONE;
  }
}
