package dev.keel.client.internal.subscribe;

import dev.keel.client.ReadRecord;
import dev.keel.common.Header;
import java.time.Duration;

/**
 * Limits how many records a subscription has polled and not handled. A rebalance waits until they
 * are all handled, so the limit follows the time for which records queue: thousands for a quick
 * handler, and a few for a slow one.
 */
final class PrefetchWindow {
  private static final int MAX_RECORDS = 10_000;
  private static final int MAX_POLL_RECORDS = 1_000;
  private static final long MAX_BYTES = 32 << 20;
  private static final Duration GROW_BELOW = Duration.ofMillis(500);
  private static final Duration SHRINK_ABOVE = Duration.ofSeconds(1);

  private int limit;
  private int records;
  private long bytes;

  PrefetchWindow(int concurrency) {
    this.limit = concurrency;
  }

  /** How many records the next poll may take, which may be none. */
  int room() {
    return bytes >= MAX_BYTES ? 0 : Math.clamp(limit - records, 0, MAX_POLL_RECORDS);
  }

  boolean isEmpty() {
    return records == 0;
  }

  void add(ReadRecord record) {
    records++;
    bytes += sizeOf(record);
  }

  /** A limit that is far from being reached is not raised, since nothing has tested it. */
  void remove(ReadRecord record, Duration queued) {
    if (queued.compareTo(SHRINK_ABOVE) > 0) {
      limit = Math.max(1, limit - 1);
    } else if (queued.compareTo(GROW_BELOW) < 0 && 2 * records >= limit) {
      limit = Math.min(MAX_RECORDS, limit + 1);
    }
    records--;
    bytes -= sizeOf(record);
  }

  private static long sizeOf(ReadRecord record) {
    long size = (long) record.key().length() + record.value().length();
    for (Header header : record.headerList()) {
      size += header.length();
    }
    return size;
  }
}
