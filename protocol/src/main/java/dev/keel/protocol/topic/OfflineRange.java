package dev.keel.protocol.topic;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.SegmentId;
import java.util.List;

/**
 * A range whose active segment has lost a majority of its replicas. It can be neither read nor
 * written until one of them returns, or an operator revives it.
 *
 * @param survivors the segment's replicas that are not lost
 */
public record OfflineRange(SegmentId segment, KeyRange keys, List<DiskId> survivors) {}
