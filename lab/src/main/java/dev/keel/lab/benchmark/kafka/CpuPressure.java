package dev.keel.lab.benchmark.kafka;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Whether this machine has lately had few cores to spare. Any thread may ask, and often. */
final class CpuPressure {
  private static final double FULL = 0.75;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  private final OperatingSystemMXBean machine =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final AtomicLong nextLookNanos = new AtomicLong(System.nanoTime());
  private volatile boolean isFull;

  boolean isFull() {
    long now = System.nanoTime();
    long due = nextLookNanos.get();
    if (now - due >= 0 && nextLookNanos.compareAndSet(due, now + BETWEEN_LOOKS.toNanos())) {
      isFull = machine.getCpuLoad() > FULL;
    }
    return isFull;
  }
}
