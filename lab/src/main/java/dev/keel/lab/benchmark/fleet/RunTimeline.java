package dev.keel.lab.benchmark.fleet;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A run's clock, in nanoseconds from its first phase. Every wait on it ends when the run does. */
final class RunTimeline {
  private final long zeroNanoTime;
  private final CountDownLatch over = new CountDownLatch(1);

  RunTimeline(long zeroNanoTime) {
    this.zeroNanoTime = zeroNanoTime;
  }

  long now() {
    return System.nanoTime() - zeroNanoTime;
  }

  /** Waits for a time, and says whether the run is still going on. */
  boolean reach(long nanos) {
    try {
      long wait = nanos == Long.MAX_VALUE ? nanos : nanos - now();
      return !over.await(wait, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  void end() {
    over.countDown();
  }
}
