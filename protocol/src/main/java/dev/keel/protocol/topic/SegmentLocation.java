package dev.keel.protocol.topic;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where to read or write next for some keys: a segment and its replicas.
 *
 * @param end where it is sealed, or {@link #OPEN} if it is the active one
 * @param sources the replicas that may serve it, likeliest first
 * @param signature what a reader must show a replica, if the cluster has access tokens
 */
public record SegmentLocation(
    SegmentId segment,
    KeyRange range,
    long start,
    long end,
    KeySet keys,
    List<DiskId> sources,
    @Nullable SegmentSignature signature) {
  public static final long OPEN = Long.MAX_VALUE;

  /** A position beyond every sealed segment, from which all locations are active ones. */
  public static final long TAIL = OPEN - 1;

  public static SegmentLocation of(Segment segment, long end, KeySet keys, List<DiskId> sources) {
    return new SegmentLocation(
        segment.id(), segment.keys(), segment.start(), end, keys, sources, null);
  }

  public SegmentLocation signed(SegmentSignature by) {
    return new SegmentLocation(segment, range, start, end, keys, sources, by);
  }

  public boolean isActive() {
    return end == OPEN;
  }
}
