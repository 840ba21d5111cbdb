package dev.keel.lab.benchmark.kafka;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecords;

/**
 * Has a member fetch less often while a full machine makes its records late. A fetch costs much the
 * same for one record as for a hundred, and no fixed wait suits both an idle machine and a full
 * one.
 */
final class FetchPacer {
  static final String RULE =
      "while the machine's cores are over 75% busy, after a small fetch whose newest record is over"
          + " 50 ms old, a member rests for half that age, 400 ms at most, before it polls again";

  private static final long SMALL_BYTES = 128 << 10;
  private static final long LATE_MS = 50;
  private static final long LONGEST_REST_MS = 400;

  private final BooleanSupplier isMachineFull;
  private long restUntilNanos = System.nanoTime();
  private boolean lastWasFull;

  FetchPacer(BooleanSupplier isMachineFull) {
    this.isMachineFull = isMachineFull;
  }

  void fetched(ConsumerRecords<?, ?> records) {
    restUntilNanos = System.nanoTime() + restAfter(records, System.currentTimeMillis()).toNanos();
  }

  Duration restAfter(ConsumerRecords<?, ?> records, long nowMs) {
    // What is left over from a large fetch looks like a short batch, but more is waiting behind it.
    boolean leftOver = lastWasFull;
    lastWasFull = records.count() >= KafkaTuning.RECORDS_PER_POLL;
    if (records.isEmpty() || lastWasFull || leftOver || !isMachineFull.getAsBoolean()) {
      return Duration.ZERO;
    }
    long newestMs = 0;
    long bytes = 0;
    for (var record : records) {
      newestMs = Math.max(newestMs, record.timestamp());
      bytes += record.serializedValueSize();
    }
    long ageMs = nowMs - newestMs;
    return ageMs > LATE_MS && bytes < SMALL_BYTES
        ? Duration.ofMillis(Math.min(ageMs / 2, LONGEST_REST_MS))
        : Duration.ZERO;
  }

  /** Rests for at most {@code limit}, and says whether no rest was due. */
  boolean rest(Duration limit) {
    long leftNanos = restUntilNanos - System.nanoTime();
    if (leftNanos > 0) {
      LockSupport.parkNanos(Math.min(leftNanos, limit.toNanos()));
    }
    return leftNanos <= 0;
  }
}
