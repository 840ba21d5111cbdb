package dev.keel.runtime.real;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a busy loop from taking a turn for every frame. Most of what a turn costs, in system calls,
 * flushes and the waking of other threads, is the same for one frame as for fifty. So a loop that
 * hears from many at once rests until its turn has lasted a little while. One that is quiet, or has
 * a single caller waiting for each answer, never does.
 */
final class Breather {
  private static final long TURN_NANOS = Duration.ofMillis(1).toNanos();
  private static final long WINDOW_NANOS = Duration.ofMillis(20).toNanos();
  private static final int BUSY_FRAMES_A_WINDOW = 100;

  private long turnBeganNanos = System.nanoTime();
  private long windowBeganNanos = turnBeganNanos;
  private int frames;
  private boolean busy;

  void noteFrame() {
    frames++;
  }

  void endTurn() {
    long now = System.nanoTime();
    if (now - windowBeganNanos >= WINDOW_NANOS) {
      busy = frames * WINDOW_NANOS / (now - windowBeganNanos) >= BUSY_FRAMES_A_WINDOW;
      frames = 0;
      windowBeganNanos = now;
    }
    if (busy && now - turnBeganNanos < TURN_NANOS) {
      LockSupport.parkNanos(turnBeganNanos + TURN_NANOS - now);
      now = System.nanoTime();
    }
    turnBeganNanos = now;
  }
}
