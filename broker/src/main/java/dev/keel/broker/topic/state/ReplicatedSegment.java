package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import java.util.List;

/** A segment, active or sealed, and the disks that keep it. */
public interface ReplicatedSegment {
  SegmentId id();

  List<DiskId> replicas();
}
