package dev.keel.storage.journal;

import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * Appends one loop's writes to the journal, as one atomic unit for each turn, and runs callbacks
 * when they are flushed.
 */
public final class JournalAppender {
  /** After a flush this slow, an idle loop times another, to find out if the disk has recovered. */
  private static final Duration SLOW_FLUSH = Duration.ofMillis(100);

  /** How long the last flush's latency is reported while no flush is in progress. */
  private static final Duration FLUSH_TIME_EXPIRY = Duration.ofSeconds(1);

  private record Waiter(long units, Runnable task) {}

  private final Loop loop;
  private final Journal journal;
  private final Supplier<List<JournalEntry>> takeEntries;
  private final Deferred release;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Deque<Long> unflushedSinceNanos = new ArrayDeque<>();
  private int writes;
  private long begunUnits;
  private long flushedUnits;
  private long lastFlushNanos;
  private long lastFlushedAtNanos;
  private long journalUnits;

  /** {@code takeEntries} gives all that has been written since it was last called. */
  public JournalAppender(
      Loop loop, Journal journal, long recoveredUnits, Supplier<List<JournalEntry>> takeEntries) {
    this.takeEntries = takeEntries;
    this.journalUnits = recoveredUnits;
    this.loop = loop;
    this.journal = journal;
    this.release = new Deferred(loop, this::release);
  }

  public void onWrite() {
    if (writes++ == 0) {
      begunUnits++;
      loop.defer(() -> submitIfUnchanged(0));
    }
  }

  /** Runs {@code task} once all that was written so far is flushed, and never from in here. */
  public void afterFlush(Runnable task) {
    waiters.add(new Waiter(begunUnits, task));
    if (begunUnits == flushedUnits) {
      release.request();
    }
  }

  /** How many units the whole journal had flushed, when this loop last heard from it. */
  public long journalUnits() {
    return journalUnits;
  }

  /** The time that the last unit took to be flushed, or that the next has taken, if longer. */
  public Duration flushDelay() {
    Long since = unflushedSinceNanos.peek();
    long now = loop.nanoTime();
    if (since != null) {
      return Duration.ofNanos(Math.max(lastFlushNanos, now - since));
    }
    return Duration.ofNanos(
        now - lastFlushedAtNanos < FLUSH_TIME_EXPIRY.toNanos() ? lastFlushNanos : 0);
  }

  /**
   * Deferred tasks write too, so this defers itself again for as long as the unit keeps growing.
   */
  private void submitIfUnchanged(int sizeBefore) {
    int size = writes;
    if (size > sizeBefore) {
      loop.defer(() -> submitIfUnchanged(size));
    } else {
      submit();
    }
  }

  private void submit() {
    unflushedSinceNanos.add(loop.nanoTime());
    journal.submit(takeEntries.get(), units -> loop.execute(() -> onUnitFlushed(units)));
    writes = 0;
  }

  private void onUnitFlushed(long units) {
    journalUnits = units;
    flushedUnits++;
    lastFlushedAtNanos = loop.nanoTime();
    lastFlushNanos = lastFlushedAtNanos - unflushedSinceNanos.remove();
    release();
    if (begunUnits == flushedUnits && lastFlushNanos >= SLOW_FLUSH.toNanos()) {
      begunUnits++;
      submit();
    }
  }

  private void release() {
    while (!waiters.isEmpty() && waiters.element().units() <= flushedUnits) {
      waiters.remove().task().run();
    }
  }
}
