package dev.keel.broker.segment;

import dev.keel.broker.limits.RequestWaits;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * Queues appends, producers' and replicas' alike, while the store is overloaded or reserves space
 * for them, and admits them in order of arrival. If they were refused instead, free capacity would
 * go to whichever retry came first, and the sender that had backed off for longest would be the
 * least likely to get it.
 */
final class AppendAdmission {
  static final Failure OVERLOADED =
      Failure.refused(
          ErrorCode.OVERLOADED,
          "The broker is taking records faster than it can store them: slow down.");

  /** The whole queue is admitted at once, so the store may exceed its limit by this much. */
  static final long MAX_QUEUED_BYTES = 4 << 20;

  /**
   * Large appends are refused sooner. That tells bulk senders to slow down, and keeps the rest of
   * the queue for small feeds and for the small batch that a producer sends after a refusal.
   */
  static final long MAX_QUEUED_BYTES_FOR_LARGE = 1 << 20;

  static final int LARGE_APPEND_BYTES = 32 << 10;

  /** So that the limits in bytes also bound the number of appends. */
  private static final int APPEND_OVERHEAD_BYTES = 1 << 10;

  private static final Duration CHECK_PERIOD = Duration.ofMillis(2);

  private record Queued(long sinceNanos, long bytes, Callback<?> done, Runnable append) {}

  private final Loop loop;
  private final BooleanSupplier overloaded;
  private final LongPredicate reserved;
  private final Deque<Queued> queue = new ArrayDeque<>();
  private long queuedBytes;
  private boolean checking;

  AppendAdmission(Loop loop, BooleanSupplier overloaded, LongPredicate reserved) {
    this.reserved = reserved;
    this.loop = loop;
    this.overloaded = overloaded;
  }

  /**
   * Runs {@code append}, now or when the overload ends; or else refuses {@code done}. A segment may
   * be fenced meanwhile, so {@code append} must check its own preconditions.
   */
  void admit(long recordBytes, Callback<?> done, Runnable append) {
    long limit = recordBytes < LARGE_APPEND_BYTES ? MAX_QUEUED_BYTES : MAX_QUEUED_BYTES_FOR_LARGE;
    if (queue.isEmpty() && !overloaded.getAsBoolean() && reserved.test(recordBytes)) {
      append.run();
    } else if (queuedBytes >= limit) {
      done.fail(OVERLOADED);
    } else {
      queue.add(new Queued(loop.nanoTime(), recordBytes + APPEND_OVERHEAD_BYTES, done, append));
      queuedBytes += queue.getLast().bytes();
      checkSoon();
    }
  }

  private void checkSoon() {
    if (!checking && !queue.isEmpty()) {
      checking = true;
      loop.schedule(CHECK_PERIOD, this::check);
    }
  }

  /** Writing a sorted file has a fixed cost in fsyncs, which the queued appends share. */
  private void check() {
    checking = false;
    if (!overloaded.getAsBoolean()) {
      while (!queue.isEmpty() && reserved.test(queue.element().bytes())) {
        removeOldest().append().run();
      }
    }
    long now = loop.nanoTime();
    while (!queue.isEmpty()
        && now - queue.element().sinceNanos() > RequestWaits.APPEND_QUEUE.toNanos()) {
      removeOldest().done().fail(OVERLOADED);
    }
    checkSoon();
  }

  private Queued removeOldest() {
    queuedBytes -= queue.element().bytes();
    return queue.remove();
  }
}
