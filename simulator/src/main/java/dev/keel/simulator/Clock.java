package dev.keel.simulator;

import static dev.keel.protocol.Invariant.check;

import java.time.Duration;

/**
 * A machine's two clocks, and their faults. The monotonic one, which timers follow, may run at any
 * rate but never backward. The time of day runs with it, and may also be set anywhere.
 */
public final class Clock {
  static final long FIRST_WALL_MILLIS = 1_800_000_000_000L;

  private final Timeline timeline;
  private double rate = 1;
  private long rateSetAtNanos;
  private long readingThenNanos;
  private long wallOffsetMillis = FIRST_WALL_MILLIS;
  private long skippedMillis;

  Clock(Timeline timeline) {
    this.timeline = timeline;
  }

  /**
   * Makes both clocks drift, or at a rate of zero stand still. A paused machine whose clocks stand
   * still is a suspended one, which wakes unaware that any time has passed.
   */
  public void runAt(double newRate) {
    check(newRate >= 0, "a monotonic clock does not run backward");
    readingThenNanos = readingAt(timeline.nowNanos());
    rateSetAtNanos = timeline.nowNanos();
    rate = newRate;
  }

  /** Sets the time of day forward or back. */
  public void jump(Duration by) {
    wallOffsetMillis += by.toMillis();
  }

  /** In place of a long wait: everything ages by {@code span}, but no timer comes due. */
  public void skip(Duration span) {
    skippedMillis += span.toMillis();
  }

  /** Restores the true rate and the true time of day. */
  public void correct() {
    runAt(1);
    wallOffsetMillis = FIRST_WALL_MILLIS + (rateSetAtNanos - readingThenNanos) / 1_000_000;
  }

  long readingAt(long worldNanos) {
    return readingThenNanos + (long) ((worldNanos - rateSetAtNanos) * rate);
  }

  long wallMillisAt(long readingNanos) {
    return wallOffsetMillis + skippedMillis + readingNanos / 1_000_000;
  }

  long skippedMillis() {
    return skippedMillis;
  }

  /** How long to wait for the reading to rise so far. A slow clock may yet be corrected. */
  long leastWaitNanos(long riseNanos) {
    return rate <= 1 ? riseNanos : (long) Math.ceil(riseNanos / rate);
  }
}
