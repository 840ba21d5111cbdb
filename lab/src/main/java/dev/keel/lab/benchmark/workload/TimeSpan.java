package dev.keel.lab.benchmark.workload;

/** The times from one up to another. */
public record TimeSpan(long fromNanos, long toNanos) {
  public static TimeSpan ofSeconds(double from, double to) {
    return new TimeSpan(nanos(from), nanos(to));
  }

  public static long nanos(double seconds) {
    return Math.round(seconds * 1e9);
  }

  public boolean contains(long nanos) {
    return fromNanos <= nanos && nanos < toNanos;
  }

  public boolean overlaps(TimeSpan other) {
    return fromNanos < other.toNanos && other.fromNanos < toNanos;
  }
}
