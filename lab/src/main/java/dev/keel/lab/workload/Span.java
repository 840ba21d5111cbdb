package dev.keel.lab.workload;

/** The times from one up to another. */
public record Span(long fromNanos, long toNanos) {
  public static Span ofSeconds(double from, double to) {
    return new Span(nanos(from), nanos(to));
  }

  public static long nanos(double seconds) {
    return Math.round(seconds * 1e9);
  }

  public boolean contains(long nanos) {
    return fromNanos <= nanos && nanos < toNanos;
  }

  public boolean overlaps(Span other) {
    return fromNanos < other.toNanos && other.fromNanos < toNanos;
  }
}
