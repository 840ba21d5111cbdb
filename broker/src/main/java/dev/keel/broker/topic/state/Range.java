package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.ProducerTable;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A range of keys, and its active segment.
 *
 * @param producers what was stored before that segment
 * @param notBeforeMillis the latest stamp before it, so that a key's timestamps never fall
 * @param sealing set once a leader has begun to seal it; every later leader must finish that
 */
public record Range(
    Segment segment, ProducerTable producers, long notBeforeMillis, @Nullable Plan sealing)
    implements Replicated {
  public KeyRange keys() {
    return segment.keys();
  }

  public DiskId writer() {
    return segment.placement().writer();
  }

  @Override
  public SegmentId id() {
    return segment.id();
  }

  @Override
  public List<DiskId> replicas() {
    return segment.placement().replicas();
  }
}
