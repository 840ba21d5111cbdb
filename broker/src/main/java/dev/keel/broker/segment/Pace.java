package dev.keel.broker.segment;

import dev.keel.protocol.segment.Batch;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.List;

/** Holds the copying that nobody waits for to a rate that leaves live traffic alone. */
final class Pace {
  private static final long BYTES_PER_SECOND = 64 << 20;

  /** Smaller debts are carried forward, as a timer for each would cost more than it is worth. */
  private static final Duration SHORTEST_WAIT = Duration.ofMillis(5);

  private final Loop loop;
  private long paidUpNanos;

  Pace(Loop loop) {
    this.loop = loop;
    this.paidUpNanos = loop.nanoTime();
  }

  /** Runs {@code next} once all that has been copied, these batches too, has had its time. */
  void after(List<Batch> copied, Runnable next) {
    long bytes = copied.stream().mapToLong(batch -> batch.records().length()).sum();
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
