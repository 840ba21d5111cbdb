package dev.keel.runtime;

/** Limits on memory are chosen for the default heap, and shrink with a smaller one. */
public final class HeapShare {
  private static final long DEFAULT_HEAP_BYTES = 4L << 30;

  /** Room for two of the largest frames. */
  private static final long LEAST_BYTES = 2L * Network.MAX_FRAME_BYTES;

  private HeapShare() {}

  public static long of(long usualBytes, long heapBytes) {
    double part = Math.min(1, (double) heapBytes / DEFAULT_HEAP_BYTES);
    return Math.max((long) (usualBytes * part), Math.min(usualBytes, LEAST_BYTES));
  }

  /** For this process's heap. */
  public static long of(long usualBytes) {
    return of(usualBytes, Runtime.getRuntime().maxMemory());
  }
}
