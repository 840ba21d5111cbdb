package dev.keel.protocol.segment;

import dev.keel.protocol.keys.KeyRange;

/**
 * A segment's metadata. Only its followers can change, and only until a seal begins.
 *
 * @param start its first position, which is the highest end among the segments that it follows
 */
public record Segment(SegmentId id, KeyRange keys, long start, Placement placement) {
  public static final long MAX_RECORDS = 1L << 40;

  /** No copy of this segment ever ends beyond this position. */
  public long positionLimit() {
    return start + MAX_RECORDS;
  }

  public Segment placedOn(Placement other) {
    return new Segment(id, keys, start, other);
  }
}
