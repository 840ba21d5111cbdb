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

  private RestoreGap() {}

  /** The lowest start for the successors of these ranges, or 0 if they need no gap. */
  static long lowestStartAfter(
      List<ActiveRange> ranges, List<SegmentEnd> ends, RandomGenerator random) {
    if (ends.stream().noneMatch(SegmentEnd::mayBeRolledBack)) {
      return 0;
    }
    return beyond(
        ranges.stream().mapToLong(range -> range.segment().positionLimit()).max().orElseThrow(),
        random);
  }

  static long beyond(long position, RandomGenerator random) {
    return position + 1 + random.nextLong(longestAfter(position));
  }

  public static long longestAfter(long position) {
    return Math.max(Segment.MAX_RECORDS, FIRST_SPREAD >> (position >> HALVING_BITS));
  }
}
