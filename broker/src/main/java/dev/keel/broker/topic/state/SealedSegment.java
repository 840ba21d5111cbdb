package dev.keel.broker.topic.state;

import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;

/** A segment whose end is agreed, and which holds at least one record. */
public record SealedSegment(Segment segment, long end, long bytes, long lastTimestampMillis) {
  public SegmentId id() {
    return segment.id();
  }
}
