package dev.keel.protocol.segment;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;

/**
 * A segment's metadata. Only its followers can change, and only until a seal begins. After the
 * seal, retention may raise its start.
 *
 * @param start its first position, which is the highest end among the segments that it follows
 */
public record Segment(SegmentId id, KeyRange keys, long start, Placement placement) {
  /** A revival skips so many positions. */
  public static final long MAX_RECORDS = 1L << 29;

  /** No copy of this segment ever ends beyond this position. */
  public long positionLimit() {
    return start + MAX_RECORDS;
  }

  /**
   * Estimates its records up to {@code end} that are ahead of a cursor, assuming they are spread
   * evenly over its keys.
   */
  public double recordsAhead(StepFunction cursor, long end) {
    double records = 0;
    for (StepFunction.Step step : KeySet.of(keys).select(cursor).present()) {
      double share = (double) (step.to() - step.from()) / keys.width();
      records += share * Math.max(0, end - Math.max(step.value(), start));
    }
    return records;
  }

  public Segment startingAt(long position) {
    return new Segment(id, keys, position, placement);
  }

  public Segment placedOn(Placement other) {
    return new Segment(id, keys, start, other);
  }
}
