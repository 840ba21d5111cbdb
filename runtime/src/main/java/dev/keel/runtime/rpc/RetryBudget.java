package dev.keel.runtime.rpc;

import dev.keel.runtime.Loop;
import java.time.Duration;

/**
 * Schedules retries. Each operation backs off with jitter, and all share one budget, so that
 * however many fail at once, they come back at a bounded rate.
 */
public final class RetryBudget {
  private static final long INITIAL_BACKOFF_NANOS = Duration.ofMillis(4).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(400).toNanos();
  private static final long BUDGET_PER_SECOND = 20_000;
  private static final long COST_NANOS = Duration.ofSeconds(1).toNanos() / BUDGET_PER_SECOND;
  private static final long BURST_NANOS = Duration.ofMillis(250).toNanos();

  private final Loop loop;

  /** How long the budget needed, at the last retry, to pay for all of them so far. */
  private long owedNanos;

  private long lastRetryNanos;
  private long backoffs;

  public RetryBudget(Loop loop) {
    this.loop = loop;
  }

  /** How many retries have had to back off, which rises only while something is stuck. */
  public long backoffs() {
    return backoffs;
  }

  /** Runs {@code retry} later; without backing off if {@code failures} in a row are at most one. */
  public void after(int failures, Runnable retry) {
    long now = loop.nanoTime();
    owedNanos -= Math.clamp(now - lastRetryNanos, 0, owedNanos);
    owedNanos += COST_NANOS;
    lastRetryNanos = now;
    backoffs += failures > 1 ? 1 : 0;
    long delay = Math.max(owedNanos - BURST_NANOS, failures <= 1 ? 0 : backoffNanos(failures));
    if (delay == 0) {
      loop.execute(retry);
    } else {
      loop.schedule(Duration.ofNanos(delay), retry);
    }
  }

  private long backoffNanos(int failures) {
    long ceiling = Math.min(MAX_BACKOFF_NANOS, INITIAL_BACKOFF_NANOS << Math.min(failures - 2, 16));
    return loop.random().nextLong(ceiling / 2, ceiling);
  }
}
