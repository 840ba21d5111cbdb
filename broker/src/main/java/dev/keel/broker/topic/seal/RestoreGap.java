package dev.keel.broker.topic.seal;

import dev.keel.broker.clock.ClockPoll;
import dev.keel.broker.topic.TopicContext;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.DataRequest.Fence;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongConsumer;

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
   * Finds the lowest start for the successors of these segments. A clock that is behind would leave
   * no gap now, and one that is ahead none at a later restore. So no single clock decides, unless
   * no majority agrees.
   */
  static void lowestStartAfter(List<SegmentEnd> ends, TopicContext context, LongConsumer done) {
    List<Fence.Fenced> replies = ends.stream().flatMap(end -> end.replies().stream()).toList();
    if (replies.stream().allMatch(reply -> reply.witness().past().isEmpty())) {
      done.accept(0);
      return;
    }
    LongSummaryStatistics clocks =
        replies.stream().mapToLong(Fence.Fenced::wallMillis).summaryStatistics();
    long brokers = replies.stream().map(reply -> reply.witness().disk()).distinct().count();
    if (brokers > 1 && clocks.getMax() - clocks.getMin() <= ClockPoll.CLOSE_MILLIS) {
      done.accept(positionAt(clocks.getMin()));
      return;
    }
    ClockPoll.run(
        context.loop(),
        context.self(),
        context.replicas(),
        context.map().replicasOf(context.vnode()),
        Callback.of(
            time -> done.accept(positionAt(time.earliestMillis())),
            failure -> done.accept(positionAt(clocks.getMin()))));
  }

  private static long positionAt(long wallMillis) {
    return Math.clamp(wallMillis - ORIGIN_MILLIS, 0, MAX_MILLIS) * POSITIONS_PER_MILLI;
  }
}
