package dev.keel.runtime.real;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes a busy loop linger, so that each turn batches many frames. Most of what a turn costs, in
 * system calls, flushes and the waking of other threads, is the same for one frame as for fifty. So
 * a loop that receives many frames parks until its turn has lasted a little while. One that is
 * quiet, or has a single caller waiting for each answer, never does.
 *
 * <p>A loop that wakes late from parking is on a machine that is short of cores, and parks longer,
 * unless its turn held enough work to be worth the waking.
 */
final class TurnLinger {
  private static final long SHORTEST_TURN_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_TURN_NANOS = Duration.ofMillis(4).toNanos();

  /** How late a thread wakes on a machine with cores to spare. */
  private static final long USUAL_LATENESS_NANOS = 100_000;

  private static final int TURN_FOR_LATENESS = 10;
  private static final int WORTHY_TURN_FOR_LATENESS = 3;
  private static final int PARKS_AVERAGED = 64;

  private static final long WINDOW_NANOS = Duration.ofMillis(20).toNanos();
  private static final int BUSY_FRAMES_PER_WINDOW = 100;

  private long turnBeganNanos = System.nanoTime();
  private long windowBeganNanos = turnBeganNanos;
  private long latenessNanos;
  private int frames;
  private boolean busy;

  void noteFrame() {
    frames++;
  }

  void endTurn() {
    long now = System.nanoTime();
    if (now - windowBeganNanos >= WINDOW_NANOS) {
      busy = frames * WINDOW_NANOS / (now - windowBeganNanos) >= BUSY_FRAMES_PER_WINDOW;
      frames = 0;
      windowBeganNanos = now;
    }
    long endNanos = turnBeganNanos + turnNanos(now - turnBeganNanos);
    if (busy && now - endNanos < 0) {
      LockSupport.parkNanos(endNanos - now);
      now = System.nanoTime();
      latenessNanos +=
          (Math.clamp(now - endNanos, 0, SHORTEST_TURN_NANOS) - latenessNanos) / PARKS_AVERAGED;
    }
    turnBeganNanos = now;
  }

  private long turnNanos(long workedNanos) {
    if (workedNanos >= WORTHY_TURN_FOR_LATENESS * latenessNanos) {
      return SHORTEST_TURN_NANOS;
    }
    return Math.clamp(
        SHORTEST_TURN_NANOS + TURN_FOR_LATENESS * (latenessNanos - USUAL_LATENESS_NANOS),
        SHORTEST_TURN_NANOS,
        LONGEST_TURN_NANOS);
  }
}
