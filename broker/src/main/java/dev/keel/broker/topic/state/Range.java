package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.ProducerTable;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A range of keys, and its active segment.
 *
 * @param layoutVersion that of the first layout with this range; a roll keeps it
 * @param producers what was stored before that segment
 * @param notBeforeMillis the latest stamp before it, so that a key's timestamps never fall
 * @param dismissed its former followers, which may hold a part of it, and never follow it again
 * @param sealing set once a leader has begun to seal it; every later leader must finish that
 */
public record Range(
    Segment segment,
    long layoutVersion,
    ProducerTable producers,
    long notBeforeMillis,
    List<DiskId> dismissed,
    @Nullable Plan sealing)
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
    return Stream.concat(placement().replicas().stream(), dismissed.stream()).toList();
  }

  public Placement placement() {
    return segment.placement();
  }

  Range sealedBy(Plan plan) {
    return new Range(segment, layoutVersion, producers, notBeforeMillis, dismissed, plan);
  }

  Range replacing(DiskId out, DiskId in) {
    return new Range(
        segment.placedOn(placement().replacing(out, in)),
        layoutVersion,
        producers,
        notBeforeMillis,
        Stream.concat(dismissed.stream(), Stream.of(out)).toList(),
        null);
  }
}
