package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.DataRequest.Settle;
import java.util.List;
import java.util.stream.Stream;

/**
 * A segment whose end is agreed, and which holds at least one record.
 *
 * @param replicas those that it was written to, and any that were added since. A lost disk stays
 *     among them, as it may yet come back with the last copy.
 */
public record SealedSegment(
    Segment segment, long end, long bytes, long lastTimestampMillis, List<DiskId> replicas)
    implements Replicated {
  @Override
  public SegmentId id() {
    return segment.id();
  }

  /** The chore that makes a replica's copy whole. */
  public Settle settle() {
    return new Settle(id(), segment.start(), end, replicas);
  }

  SealedSegment with(DiskId added) {
    return on(Stream.concat(replicas.stream(), Stream.of(added)).distinct());
  }

  SealedSegment without(DiskId forgotten) {
    return on(replicas.stream().filter(disk -> !disk.equals(forgotten)));
  }

  private SealedSegment on(Stream<DiskId> disks) {
    return new SealedSegment(segment, end, bytes, lastTimestampMillis, disks.toList());
  }
}
