package dev.keel.protocol.segment;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;

/**
 * A new tenure of an active segment's follower, which has all that the earlier ones acknowledged.
 */
public record FollowerTenure(SegmentId segment, DiskId follower, Tenure tenure) {}
