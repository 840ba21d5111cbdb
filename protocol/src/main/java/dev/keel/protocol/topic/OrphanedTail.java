package dev.keel.protocol.topic;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import java.util.List;

/**
 * Records that one replica holds beyond a segment's sealed end. No reader is ever given them.
 *
 * @param from the sealed end
 * @param to the end of the holder's copy
 * @param peers the segment's other replicas, whose lengths decided the sealed end
 * @param revived whether an operator let the seal end without a majority
 */
public record OrphanedTail(
    TopicName topic,
    SegmentId segment,
    long from,
    long to,
    DiskId holder,
    List<DiskId> peers,
    boolean revived) {
  /** The name by which an operator refers to this tail. */
  public String name() {
    return topic + "/" + segment.number() + "/" + holder;
  }

  public long records() {
    return to - from;
  }
}
