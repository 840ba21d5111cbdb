package dev.keel.protocol.topic;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.SegmentId;
import java.util.List;

/**
 * A range whose active segment has lost a majority of its replicas. It can be neither read nor
 * written until one of them returns, or an operator revives it. Or else one with a sealed segment
 * whose whole copies are all lost, which its readers cannot pass until then.
 *
 * @param survivors the segment's replicas that are not lost
 */
public record OfflineRange(SegmentId segment, KeyRange keys, List<DiskId> survivors) {
  /** The most sealed segments that a topic's description lists, and one request revives. */
  public static final int MAX_SEALED_LISTED = 500;
}
