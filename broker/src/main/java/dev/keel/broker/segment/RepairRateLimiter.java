package dev.keel.broker.segment;

import dev.keel.protocol.segment.Batch;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.List;

/** Limits the rate of background copying, so that it does not disturb live traffic. */
final class RepairRateLimiter {
  private static final long BYTES_PER_SECOND = 64 << 20;

  /**
   * Small records cost more than their bytes, and so do small segments, with their scattered reads.
   */
  private static final long BATCH_OVERHEAD_BYTES = 1 << 10;

  private static final long MIN_BYTES_PER_COPY = 512 << 10;

  /** Shorter delays are carried forward, as a timer for each would cost more than it is worth. */
  private static final Duration MIN_DELAY = Duration.ofMillis(5);

  private final Loop loop;
  private long nextFreeNanos;

  RepairRateLimiter(Loop loop) {
    this.loop = loop;
    this.nextFreeNanos = loop.nanoTime();
  }

  /** Charges for these batches, and runs {@code next} once the rate limit allows more. */
  void after(List<Batch> copied, Runnable next) {
    after(copied.stream().mapToLong(batch -> batch.records().length()).sum(), copied.size(), next);
  }

  void after(long recordBytes, long batches, Runnable next) {
    long bytes = Math.max(MIN_BYTES_PER_COPY, recordBytes + batches * BATCH_OVERHEAD_BYTES);
    long now = loop.nanoTime();
    Duration delay =
        Duration.ofSeconds(bytes)
            .dividedBy(BYTES_PER_SECOND)
            .plusNanos(Math.max(0, nextFreeNanos - now));
    nextFreeNanos = now + delay.toNanos();
    if (delay.compareTo(MIN_DELAY) < 0) {
      loop.execute(next);
    } else {
      loop.schedule(delay, next);
    }
  }
}
