package dev.keel.broker.topic.seal;

import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.SkippedPositions;
import dev.keel.protocol.segment.Segment;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Keeps a range from using a position twice after a restore from a backup. From inside, a restored
 * volume looks just like one that was restarted. So when a seal rests on the word of such a disk,
 * the range goes on from a position that is a long and random way ahead.
 *
 * <p>Two histories that begin from the same disks then use different positions, but for a chance as
 * small as the share of all positions that either uses. So no id is used twice, and each history
 * knows the other's cursors, which lie among its {@link SkippedPositions}.
 */
public final class RestoreGap {
  private static final long FIRST_SPREAD = 1L << 54;

  /** The spread halves with every 2^57 positions, so they last for billions of gaps. */
  private static final int HALVING_BITS = 57;

  /** Of the longest kind, and so about twice as many in fact. */
  private static final int UNSEEN_GAPS = 1024;

  private RestoreGap() {}

  /** The lowest start for the successors of these ranges, or 0 if they need no gap. */
  static long lowestStartAfter(
      List<ActiveRange> ranges,
      List<SegmentEnd> ends,
      boolean mayHaveHadSuccessors,
      RandomGenerator random) {
    long limit =
        ranges.stream().mapToLong(range -> range.segment().positionLimit()).max().orElseThrow();
    if (mayHaveHadSuccessors) {
      return beyondUnseenGaps(limit, 0, random);
    }
    if (ends.stream().anyMatch(SegmentEnd::mayBeRolledBack)) {
      return beyond(limit, random);
    }
    // A recovery that finds no successor takes a tail for records, so it must have ids of its own.
    return ends.stream().allMatch(end -> end.tails().isEmpty()) ? 0 : limit;
  }

  /**
   * Where a vnode's recovery goes on. A segment with no records leaves no copy, though readers have
   * been at its start. So any number of gaps may have followed the last position that was seen, and
   * as many again after each recovery that has left no trace either.
   */
  public static long beyondUnseenGaps(
      long position, long unseenRecoveries, RandomGenerator random) {
    long unseen = UNSEEN_GAPS + unseenRecoveries * (2 * UNSEEN_GAPS + 1);
    long reached = position;
    for (long gaps = 0; gaps < unseen; gaps++) {
      reached += Segment.MAX_RECORDS + longestAfter(reached);
    }
    return beyond(reached, random);
  }

  static long beyond(long position, RandomGenerator random) {
    return position + 1 + random.nextLong(longestAfter(position));
  }

  private static long longestAfter(long position) {
    return Math.max(Segment.MAX_RECORDS, FIRST_SPREAD >> (position >> HALVING_BITS));
  }
}
