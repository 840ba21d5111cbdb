package dev.keel.runtime.rpc;

import dev.keel.runtime.Loop;
import java.time.Duration;

/**
 * Decides when to try again. Each operation backs off with jitter, and all share one budget, so
 * that however many fail at once, they come back at a bounded rate.
 */
public final class Retries {
  private static final long FIRST_NANOS = Duration.ofMillis(4).toNanos();
  private static final long LONGEST_NANOS = Duration.ofMillis(400).toNanos();
  private static final long BUDGET_PER_SECOND = 20_000;
  private static final long COST_NANOS = Duration.ofSeconds(1).toNanos() / BUDGET_PER_SECOND;
  private static final long BURST_NANOS = Duration.ofMillis(250).toNanos();

  private final Loop loop;

  /** The time by which the budget will have paid for every retry so far. */
  private long paidUntil;

  public Retries(Loop loop) {
    this.loop = loop;
    this.paidUntil = loop.nanoTime();
  }

  /** Runs {@code retry} later; without backing off if {@code failures} in a row are at most one. */
  public void after(int failures, Runnable retry) {
    long now = loop.nanoTime();
    long owed = Math.max(0, paidUntil - now) + COST_NANOS;
    paidUntil = now + owed;
    long delay = Math.max(owed - BURST_NANOS, failures <= 1 ? 0 : backoffNanos(failures));
    if (delay == 0) {
      loop.execute(retry);
    } else {
      loop.schedule(Duration.ofNanos(delay), retry);
    }
  }

  private long backoffNanos(int failures) {
    long ceiling = Math.min(LONGEST_NANOS, FIRST_NANOS << Math.min(failures - 2, 16));
    return loop.random().nextLong(ceiling / 2, ceiling);
  }
}
