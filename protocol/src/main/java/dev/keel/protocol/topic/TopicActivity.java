package dev.keel.protocol.topic;

import dev.keel.protocol.segment.Segment;
import java.util.List;

/**
 * A topic's recent segments, and how many records each took in each step of time. Steps begin at
 * multiples of {@code stepMillis}.
 *
 * @param segments each comes after those that it follows
 */
public record TopicActivity(
    long fromMillis, long toMillis, long stepMillis, List<SegmentActivity> segments) {
  /**
   * One segment, from the last record of its predecessors to its own last record, or to the present
   * if it is active.
   *
   * @param records for each step, from the one that holds {@code fromMillis}; empty if no replica
   *     answered
   */
  public record SegmentActivity(
      Segment segment, boolean active, long fromMillis, long toMillis, List<Long> records) {}

  public List<Segment> activeSegments() {
    return segments.stream().filter(SegmentActivity::active).map(SegmentActivity::segment).toList();
  }
}
