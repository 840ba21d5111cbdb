package dev.keel.lab.benchmark.generator;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;

/** Nanoseconds from the start of the first phase, which is not known until setup is over. */
final class RunClock {
  private static final long LONG_AGO = Long.MIN_VALUE / 4;

  private final CountDownLatch known = new CountDownLatch(1);
  private volatile long zeroNanoTime;

  void start(long nanoTime) {
    zeroNanoTime = nanoTime;
    known.countDown();
  }

  boolean isStarted() {
    return known.getCount() == 0;
  }

  long now() {
    return isStarted() ? System.nanoTime() - zeroNanoTime : LONG_AGO;
  }

  void awaitStart() throws InterruptedException {
    known.await();
  }

  /** The clock must have started. */
  void sleepUntil(long nanos) {
    for (long left = nanos - now(); left > 0; left = nanos - now()) {
      LockSupport.parkNanos(left);
    }
  }
}
