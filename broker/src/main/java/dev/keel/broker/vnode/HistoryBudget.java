package dev.keel.broker.vnode;

import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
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

  /** An owner of tokens leaves one byte free for so many of its own, for the other owners. */
  private static final int OWN_PER_FREE = 7;

  private final LongSupplier nanoTime;
  private final TopicStateMachine topics;
  private final LongSupplier limitBytes;
  private final Map<String, Long> usedByOwner = new HashMap<>();
  private long nextMeasureNanos;
  private long limit;
  private long usedBytes;

  HistoryBudget(LongSupplier nanoTime, TopicStateMachine topics, LongSupplier limitBytes) {
    this.nanoTime = nanoTime;
    this.topics = topics;
    this.limitBytes = limitBytes;
    this.nextMeasureNanos = nanoTime.getAsLong();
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
    if (nanoTime.getAsLong() - nextMeasureNanos >= 0) {
      measure();
    }
    return topics.find(name) instanceof Result.Ok<Topic>(var topic)
        && usedBytes + usedByOwner.getOrDefault(topic.owner(), 0L) / OWN_PER_FREE
            > limit / 8 * eighths
        && bytesOf(topic) > limit / SPARED_FRACTION / topics.all().size();
  }

  private void measure() {
    nextMeasureNanos = nanoTime.getAsLong() + MEASURE_NANOS;
    limit = limitBytes.getAsLong();
    usedBytes = 0;
    usedByOwner.clear();
    for (Topic topic : topics.all()) {
      long bytes = bytesOf(topic);
      usedBytes += bytes;
      if (topic.owner() != null) {
        usedByOwner.merge(topic.owner(), bytes, Long::sum);
      }
    }
  }

  private static long bytesOf(Topic topic) {
    return topic.sealedSegments().packedBytes();
  }
}
