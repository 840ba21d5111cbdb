package dev.keel.broker.vnode;

import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.TopicRequest.SkipForGroup;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Bounds the heap that groups' skips take in a vnode. It is apart from the {@link HistoryBudget},
 * since no retention frees a skip, and a full history must not keep a group at a gap. Past the
 * limit, only a topic with less than an even share of it may add one.
 */
final class SkipBudget {
  static final Failure EXHAUSTED =
      Failure.refused(
          ErrorCode.DISK_FULL,
          "The topic's vnode has no memory for more skips: have the group's members skip, or add brokers or heap.");

  private static final long MEASURE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int HISTORY_BYTES_PER_BYTE = 16;

  private final LongSupplier nanoTime;
  private final TopicStateMachine topics;
  private final LongSupplier historyLimitBytes;
  private long nextMeasureNanos;
  private long usedBytes;

  SkipBudget(LongSupplier nanoTime, TopicStateMachine topics, LongSupplier historyLimitBytes) {
    this.nanoTime = nanoTime;
    this.topics = topics;
    this.historyLimitBytes = historyLimitBytes;
    this.nextMeasureNanos = nanoTime.getAsLong();
  }

  /** Counts the skip at once, so that a burst cannot outrun the next measurement. */
  boolean tryCharge(SkipForGroup skip) {
    if (!(topics.find(skip.topic()) instanceof Result.Ok<Topic>(var topic))) {
      return true;
    }
    if (nanoTime.getAsLong() - nextMeasureNanos >= 0) {
      nextMeasureNanos = nanoTime.getAsLong() + MEASURE_NANOS;
      usedBytes = topics.all().stream().mapToLong(Topic::skipBytes).sum();
    }
    long limit = historyLimitBytes.getAsLong() / HISTORY_BYTES_PER_BYTE;
    if (usedBytes > limit && topic.skipBytes() > limit / topics.all().size()) {
      return false;
    }
    usedBytes += topic.bytesToSkipFor(skip.group());
    return true;
  }
}
