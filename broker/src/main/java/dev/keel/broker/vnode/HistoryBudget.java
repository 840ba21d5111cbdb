package dev.keel.broker.vnode;

import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Bounds the heap that a vnode's sealed segments take. A seal that has begun cannot be refused, so
 * the leader stops what causes seals: first producers and splits, and a little later the rolls that
 * a client could cause without a producer's look-up. Readers, failovers and retention go on, and so
 * do the topics that hold little.
 */
final class HistoryBudget {

  static final Failure EXHAUSTED =
      Failure.refused(
          ErrorCode.DISK_FULL,
          "The topic's vnode has no memory for more segments: shorten a retention, delete topics, or add brokers or heap.");

  private static final long MEASURE_NANOS = Duration.ofSeconds(1).toNanos();

  /** The topics that are spared take a quarter of the limit at most. */
  private static final int SPARED_FRACTION = 4;

  private final Loop loop;
  private final TopicStateMachine topics;
  private final LongSupplier limitBytes;
  private long nextMeasureNanos;
  private long limit;
  private long usedBytes;

  HistoryBudget(Loop loop, TopicStateMachine topics, LongSupplier limitBytes) {
    this.loop = loop;
    this.topics = topics;
    this.limitBytes = limitBytes;
    this.nextMeasureNanos = loop.nanoTime();
  }

  /** The limit at which all a broker's vnodes take a third of its heap. */
  static long limitFor(long heapBytes, int vnodesEach) {
    return heapBytes / 3 / vnodesEach;
  }

  boolean refuses(TopicRequest<?> request) {
    return switch (request) {
      case TopicRequest.Locate locate -> locate.producer() != null && isOver(locate.topic(), 8);
      case TopicRequest.Split split -> isOver(split.topic(), 8);
      case TopicRequest.Roll roll -> roll.routine() && isOver(roll.topic(), 9);
      default -> false;
    };
  }

  private boolean isOver(TopicName name, int eighths) {
    if (loop.nanoTime() - nextMeasureNanos >= 0) {
      nextMeasureNanos = loop.nanoTime() + MEASURE_NANOS;
      limit = limitBytes.getAsLong();
      usedBytes = topics.all().stream().mapToLong(HistoryBudget::bytesOf).sum();
    }
    return usedBytes > limit / 8 * eighths
        && topics.find(name) instanceof Result.Ok<Topic>(var topic)
        && bytesOf(topic) > limit / SPARED_FRACTION / topics.all().size();
  }

  private static long bytesOf(Topic topic) {
    return topic.sealedSegments().packedBytes();
  }
}
