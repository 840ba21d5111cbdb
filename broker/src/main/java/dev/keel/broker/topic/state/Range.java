package dev.keel.broker.topic.state;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.ProducerTable;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * A range of keys, and its active segment.
 *
 * @param producers what was stored before that segment
 * @param notBeforeMillis the latest stamp before it, so that a key's timestamps never fall
 * @param sealing set once a leader has begun to seal it; every later leader must finish that
 */
public record Range(
    Segment segment, ProducerTable producers, long notBeforeMillis, @Nullable Plan sealing) {
  public KeyRange keys() {
    return segment.keys();
  }

  public SegmentId id() {
    return segment.id();
  }
}
