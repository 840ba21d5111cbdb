package dev.keel.broker.segment;

import dev.keel.protocol.segment.Batch;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.List;

/** Holds the copying that nobody waits for to a rate that leaves live traffic alone. */
final class RepairRateLimiter {
  private static final long BYTES_PER_SECOND = 64 << 20;

  /**
   * Small records cost more than their bytes, and so do small segments, with their scattered reads.
   */
  private static final long BYTES_A_BATCH = 1 << 10;

  private static final long BYTES_A_COPY = 512 << 10;

  /** Smaller debts are carried forward, as a timer for each would cost more than it is worth. */
  private static final Duration SHORTEST_WAIT = Duration.ofMillis(5);

  private final Loop loop;
  private long paidUpNanos;

  RepairRateLimiter(Loop loop) {
    this.loop = loop;
    this.paidUpNanos = loop.nanoTime();
  }

  /** Runs {@code next} once all that has been copied, these batches too, has had its time. */
  void after(List<Batch> copied, Runnable next) {
    after(copied.stream().mapToLong(batch -> batch.records().length()).sum(), copied.size(), next);
  }

  void after(long recordBytes, long batches, Runnable next) {
    long bytes = Math.max(BYTES_A_COPY, recordBytes + batches * BYTES_A_BATCH);
    long now = loop.nanoTime();
    Duration debt =
        Duration.ofSeconds(bytes)
            .dividedBy(BYTES_PER_SECOND)
            .plusNanos(Math.max(0, paidUpNanos - now));
    paidUpNanos = now + debt.toNanos();
    if (debt.compareTo(SHORTEST_WAIT) < 0) {
      loop.execute(next);
    } else {
      loop.schedule(debt, next);
    }
  }
}
