package dev.keel.lab.benchmark.age;

import dev.keel.runtime.Loop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/**
 * Bounds a loop's longest turn from above, by the longest gap between the runs of a quick timer.
 */
final class TurnMeter {
  private static final Duration PERIOD = Duration.ofMillis(1);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private long lastNanos;
  private long lastCpuNanos;
  private volatile long longestNanos;
  private volatile long longestCpuNanos;

  void start(Loop loop) {
    loop.execute(
        () -> {
          lastNanos = System.nanoTime();
          lastCpuNanos = THREADS.getCurrentThreadCpuTime();
          loop.every(PERIOD, this::tick);
        });
  }

  long longestNanos() {
    return longestNanos;
  }

  long longestCpuNanos() {
    return longestCpuNanos;
  }

  private void tick() {
    long nanos = System.nanoTime();
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    longestNanos = Math.max(longestNanos(), nanos - lastNanos);
    longestCpuNanos = Math.max(longestCpuNanos(), cpuNanos - lastCpuNanos);
    lastNanos = nanos;
    lastCpuNanos = cpuNanos;
  }
}
