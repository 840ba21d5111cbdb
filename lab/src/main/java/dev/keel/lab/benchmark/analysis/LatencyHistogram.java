package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.checker.rules.RecordOutcome;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import org.jspecify.annotations.Nullable;

/** A histogram of latencies, accurate to 1%. Those that never ended stay in every percentile. */
final class LatencyHistogram {
  /** The time of what never happened, and the length of a wait for it. */
  static final long NEVER = RecordOutcome.NEVER;

  private final Histogram finite = new Histogram(2);
  private long infinite;
  private long longestNanos;

  /** Clocks of two hosts differ a little, so a wait may seem to end before it began. */
  static long between(long fromNanos, long toNanos) {
    return toNanos == NEVER ? NEVER : Math.max(0, toNanos - fromNanos);
  }

  static double millis(long nanos) {
    return nanos == NEVER ? Double.POSITIVE_INFINITY : nanos / 1e6;
  }

  void add(long nanos) {
    longestNanos = Math.max(longestNanos, nanos);
    if (nanos == NEVER) {
      infinite++;
    } else {
      finite.recordValue(nanos);
    }
  }

  void merge(LatencyHistogram other) {
    finite.add(other.finite);
    infinite += other.infinite;
    longestNanos = Math.max(longestNanos, other.longestNanos);
  }

  long count() {
    return finite.getTotalCount() + infinite;
  }

  /** Exact, or null if there was no wait. */
  @Nullable Double maxMs() {
    return count() == 0 ? null : millis(longestNanos);
  }

  /** By nearest rank, and never below the truth; null if there was no wait. */
  @Nullable Double percentileMs(double percent) {
    long rank = Math.ceilDiv(count() * Math.round(percent * 10), 1000);
    for (HistogramIterationValue value : finite.recordedValues()) {
      if (value.getTotalCountToThisValue() >= rank) {
        return millis(Math.min(value.getValueIteratedTo(), longestNanos));
      }
    }
    return maxMs();
  }
}
