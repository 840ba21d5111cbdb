package dev.keel.runtime;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * A single-threaded event loop. Each piece of state belongs to one loop, and other loops reach it
 * only through {@link #execute}. Every other method must be called on the loop itself.
 */
public interface Loop {
  /** Runs {@code task} later, in the order of submission. Any thread may call this. */
  void execute(Runnable task);

  /**
   * Runs {@code task} once the input and tasks that are ready now have been handled, and before the
   * loop waits for more. This is how work is batched without adding delay. A task may itself defer
   * another, which also runs before the loop waits.
   */
  void defer(Runnable task);

  Timer schedule(Duration delay, Runnable task);

  /**
   * Runs {@code task} for ever, with a gap of {@code period} between runs. Missed runs are not made
   * up, so counting them measures only the time for which this loop was awake.
   */
  default Timer every(Duration period, Runnable task) {
    return new RepeatingTimer(this, () -> period, task);
  }

  /**
   * The same, but on the nearest multiples of {@code period}, so a gap may be up to half longer or
   * shorter. Aligned timers share one wake-up, which on an idle loop is most of what they cost.
   */
  default Timer everyAligned(Duration period, Runnable task) {
    long nanos = period.toNanos();
    return new RepeatingTimer(
        this,
        () -> Duration.ofNanos(nanos + nanos / 2 - Math.floorMod(nanoTime() + nanos / 2, nanos)),
        task);
  }

  /** A clock for deciding when to act. No answer's rightness may rest on it. */
  long nanoTime();

  /**
   * The monotonic clock, for ages of hours or days. A simulation can move it on without running
   * every timer of that span.
   */
  default long monotonicMillis() {
    return Math.floorDiv(nanoTime(), 1_000_000);
  }

  /** The time of day, for records' timestamps. */
  long wallMillis();

  RandomGenerator random();

  /** How long the present turn has lasted, or zero between turns. Any thread may ask. */
  default Duration busyFor() {
    return Duration.ZERO;
  }
}
