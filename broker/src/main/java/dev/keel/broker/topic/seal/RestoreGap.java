package dev.keel.broker.topic.seal;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ActiveRange;
import java.time.Instant;
import java.util.List;

/**
 * Keeps a cluster that was restored from a backup from using a position twice. From inside, a
 * restore looks just like a restart of all brokers. So whenever it may have been one, a range goes
 * on from a position that rises with the time faster than any range is written.
 *
 * <p>The records that were written since the backup then lie in a gap, as after a revival. No
 * cursor from before the restore is beyond a new record, and no new record has an old one's id.
 */
final class RestoreGap {
  private static final long ORIGIN_MILLIS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

  /** Eight million records a second. Positions stay exact as JSON numbers until 2054. */
  private static final long POSITIONS_PER_MILLI = 1 << 13;

  /** A wrong clock must leave room for the records to come. */
  private static final long MAX_MILLIS = Long.MAX_VALUE / 2 / POSITIONS_PER_MILLI;

  private RestoreGap() {}

  /** No restore lies between a writer's boot and a process that has itself seen that boot. */
  static long lowestStartAfter(List<ActiveRange> ending, TopicContext context) {
    if (ending.stream().map(ActiveRange::placement).allMatch(context.hasSeenWriter())) {
      return 0;
    }
    return Math.clamp(context.loop().wallMillis() - ORIGIN_MILLIS, 0, MAX_MILLIS)
        * POSITIONS_PER_MILLI;
  }
}
