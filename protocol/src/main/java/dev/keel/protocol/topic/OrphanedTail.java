package dev.keel.protocol.topic;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;

/**
 * Records that one replica holds beyond a segment's sealed end, and that may have been
 * acknowledged. No reader is ever given them.
 *
 * @param from the sealed end
 * @param to the end of the holder's copy
 * @param revived whether an operator let the seal end without a majority. If not, a disk that took
 *     part in the seal may have been rolled back
 */
public record OrphanedTail(
    TopicName topic, SegmentId segment, long from, long to, DiskId holder, boolean revived) {
  /** The name by which an operator refers to this tail. */
  public String name() {
    return topic + "/" + segment.number() + "/" + holder;
  }

  /** The same for the tails that begin with the same record, whoever holds them. */
  public long beginning() {
    return Hashing.xxh3_64()
        .hashLongLongLongToLong(segment.topic().value(), segment.number(), from);
  }

  public long records() {
    return to - from;
  }
}
