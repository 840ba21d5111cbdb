package dev.keel.lab.benchmark.age;

import dev.keel.runtime.real.HostObserver;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.LongConsumer;

/** Keeps the longest turn of the control loop and the data loop, from {@link #begin} on. */
final class TurnMeter implements HostObserver {
  record Turns(double longestMs, double longestCpuMs) {}

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final LongAccumulator longestNanos = new LongAccumulator(Math::max, 0);
  private final LongAccumulator longestCpuNanos = new LongAccumulator(Math::max, 0);
  private volatile long beganNanos = Long.MAX_VALUE;

  void begin() {
    beganNanos = System.nanoTime();
  }

  @Override
  public LongConsumer loopStarted(String name) {
    if (!name.equals("control") && !name.equals("data")) {
      return nanos -> {};
    }
    long[] lastCpuNanos = {0};
    return nanos -> {
      long cpuNanos = THREADS.getCurrentThreadCpuTime();
      if (System.nanoTime() - nanos >= beganNanos) {
        longestNanos.accumulate(nanos);
        longestCpuNanos.accumulate(cpuNanos - lastCpuNanos[0]);
      }
      lastCpuNanos[0] = cpuNanos;
    };
  }

  Turns longest() {
    return new Turns(AgeProbe.millis(longestNanos.get()), AgeProbe.millis(longestCpuNanos.get()));
  }
}
