package dev.keel.broker.topic.seal;

import dev.keel.protocol.wire.DataRequest.Fence;
import java.time.Instant;
import java.util.List;

/**
 * Keeps a range from using a position twice after a restore from a backup. From inside, a restored
 * disk looks just like one that was restarted. So when a seal rests on the word of such a disk, the
 * range goes on from a position that rises with the time faster than any range is written.
 *
 * <p>Any records that the restore took away then lie in a gap, as after a revival. No cursor from
 * before it is beyond a new record, and no new record has an old one's id.
 */
final class RestoreGap {
  private static final long ORIGIN_MILLIS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

  /** Eight million records a second. Positions stay exact as JSON numbers until 2054. */
  private static final long POSITIONS_PER_MILLI = 1 << 13;

  /** A wrong clock must leave room for the records to come. */
  private static final long MAX_MILLIS = Long.MAX_VALUE / 2 / POSITIONS_PER_MILLI;

  private RestoreGap() {}

  /**
   * The lowest start for the successor of a segment that these replicas have fenced. It goes by the
   * earliest of their clocks, since a start in the future would leave no gap at a later restore.
   */
  static long lowestStartAfter(List<Fence.Fenced> replies) {
    if (replies.stream().allMatch(reply -> reply.witness().past().isEmpty())) {
      return 0;
    }
    long nowMillis = replies.stream().mapToLong(Fence.Fenced::wallMillis).min().orElseThrow();
    return Math.clamp(nowMillis - ORIGIN_MILLIS, 0, MAX_MILLIS) * POSITIONS_PER_MILLI;
  }
}
