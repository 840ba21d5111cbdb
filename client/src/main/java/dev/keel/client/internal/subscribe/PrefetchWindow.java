package dev.keel.client.internal.subscribe;

import dev.keel.client.ReadRecord;
import dev.keel.common.Header;
import java.time.Duration;

/**
 * Limits how many records a subscription has polled and not handled. The limit follows the time for
 * which records queue: thousands for a quick handler, and a few for a slow one. But records that
 * queue behind their own key give other handlers no work. So while there are fewer keys than
 * handlers, it looks further ahead, as far as the client's {@link PrefetchBudget} allows.
 */
final class PrefetchWindow {
  private static final int MAX_RECORDS = 10_000;
  private static final int MAX_POLL_RECORDS = 1_000;
  private static final long MAX_BYTES = 32 << 20;
  private static final Duration GROW_BELOW = Duration.ofMillis(500);
  private static final Duration SHRINK_ABOVE = Duration.ofSeconds(1);

  /** Long queues on more keys could not be given back, so a rebalance would wait for them. */
  private static final int MAX_KEYS_SOUGHT = KeywiseCommits.MAX_KEYS - MAX_POLL_RECORDS;

  /** About the heap that a queued record takes beside its own bytes. */
  private static final int RECORD_OVERHEAD_BYTES = 176;

  private final int keysSought;
  private final PrefetchBudget budget;
  private int limit;
  private int records;
  private long bytes;
  private boolean closed;

  PrefetchWindow(int concurrency, PrefetchBudget budget) {
    this.keysSought = Math.min(concurrency, MAX_KEYS_SOUGHT);
    this.budget = budget;
    this.limit = concurrency;
  }

  /**
   * How many records the next poll may take, which may be none, if those here have so many keys.
   */
  int room(int keys) {
    long usual = bytes >= MAX_BYTES ? 0 : limit - records;
    // The runs ahead are taken to be as long as those that are here.
    long forIdleHandlers =
        budget.allowsMoreThan(bytes)
            ? (long) (keysSought - keys) * Math.max(1, records / Math.max(1, keys))
            : 0;
    return Math.clamp(Math.max(usual, forIdleHandlers), 0, MAX_POLL_RECORDS);
  }

  /** Gives the budget back, since a handler may never return. */
  void close() {
    budget.add(-bytes);
    closed = true;
  }

  boolean isEmpty() {
    return records == 0;
  }

  void add(ReadRecord record) {
    records++;
    hold(RECORD_OVERHEAD_BYTES + sizeOf(record));
  }

  /** A limit that is far from being reached is not raised, since nothing has tested it. */
  void remove(ReadRecord record, Duration queued) {
    if (queued.compareTo(SHRINK_ABOVE) > 0) {
      limit = Math.max(1, limit - 1);
    } else if (queued.compareTo(GROW_BELOW) < 0 && 2 * records >= limit) {
      limit = Math.min(MAX_RECORDS, limit + 1);
    }
    records--;
    hold(-RECORD_OVERHEAD_BYTES - sizeOf(record));
  }

  private void hold(long more) {
    bytes += more;
    budget.add(closed ? 0 : more);
  }

  private static long sizeOf(ReadRecord record) {
    long size = (long) record.key().length() + record.value().length();
    for (Header header : record.headerList()) {
      size += header.length();
    }
    return size;
  }
}
