package dev.keel.broker.topic.state;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import java.util.NavigableSet;

/**
 * What some consecutive sealed segments of a topic add up to, so that a search can skip them
 * without unpacking them.
 *
 * @param undated how many have no date yet
 * @param lastTimestampMillis the highest of their last timestamps
 * @param ends for each key, the end of the last segment that covers it
 * @param density for each key, the bits of a double: the records for each key hash, if each
 *     segment's are spread evenly over its keys
 */
record SegmentSummary(
    int count,
    int undated,
    long bytes,
    long lowestNumber,
    long highestNumber,
    long lastTimestampMillis,
    StepFunction ends,
    StepFunction density) {
  static final SegmentSummary EMPTY =
      new SegmentSummary(
          0, 0, 0, Long.MAX_VALUE, 0, Long.MIN_VALUE, StepFunction.NONE, StepFunction.NONE);

  static SegmentSummary of(SealedSegment sealed) {
    KeyRange keys = sealed.segment().keys();
    double density = (double) (sealed.end() - sealed.segment().start()) / keys.width();
    return new SegmentSummary(
        1,
        sealed.isDated() ? 0 : 1,
        sealed.bytes(),
        sealed.id().number(),
        sealed.id().number(),
        sealed.lastTimestampMillis(),
        StepFunction.over(keys, sealed.end()),
        StepFunction.over(keys, Double.doubleToLongBits(density)));
  }

  SegmentSummary plus(SegmentSummary other) {
    return new SegmentSummary(
        count + other.count,
        undated + other.undated,
        bytes + other.bytes,
        Math.min(lowestNumber, other.lowestNumber),
        Math.max(highestNumber, other.highestNumber),
        Math.max(lastTimestampMillis, other.lastTimestampMillis),
        ends.max(other.ends),
        density.combine(other.density, SegmentSummary::addDensities));
  }

  /**
   * Segments are not sealed in the order of their numbers, so this may be true of several
   * summaries.
   */
  boolean mayHoldAny(NavigableSet<Long> numbers) {
    Long next = numbers.ceiling(lowestNumber);
    return next != null && next <= highestNumber;
  }

  /** An estimate of how many of the records have these keys. */
  double recordsOf(KeySet keys) {
    double records = 0;
    for (StepFunction.Step step : keys.select(density).present()) {
      records += (step.to() - step.from()) * Double.longBitsToDouble(step.value());
    }
    return records;
  }

  private static long addDensities(long first, long second) {
    return first == StepFunction.ABSENT || second == StepFunction.ABSENT
        ? Math.max(first, second)
        : Double.doubleToLongBits(Double.longBitsToDouble(first) + Double.longBitsToDouble(second));
  }
}
