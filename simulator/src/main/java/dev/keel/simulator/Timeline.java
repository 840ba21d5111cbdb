package dev.keel.simulator;

import static dev.keel.protocol.Invariant.check;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The simulation's clock and event queue. Events run in order of time, and then of scheduling. */
final class Timeline {
  /** Most events are due within this, and are kept apart from the far more numerous timers. */
  private static final long SOON_NANOS = 3_000_000;

  private final EventHeap soon = new EventHeap();
  private final EventHeap later = new EventHeap();
  private final SplittableRandom random;
  private long nowNanos;
  private long planned;
  private long traceHash;
  private @Nullable SimulatedLoop running;

  Timeline(long seed) {
    this.random = new SplittableRandom(seed);
  }

  long nowNanos() {
    return nowNanos;
  }

  SplittableRandom random() {
    return random;
  }

  void at(long atNanos, Runnable action) {
    check(atNanos >= nowNanos, "nothing is planned for the past");
    (atNanos - nowNanos < SOON_NANOS ? soon : later).add(atNanos, planned++, action);
  }

  /** Runs the next event, or moves on to the deadline and answers false if none comes by then. */
  boolean step(long deadlineNanos) {
    check(running == null, "a task does not run the world");
    EventHeap next = soon.goesBefore(later) ? soon : later;
    if (next.isEmpty() || next.firstNanos() > deadlineNanos) {
      nowNanos = deadlineNanos;
      return false;
    }
    nowNanos = next.firstNanos();
    next.removeFirst().run();
    return true;
  }

  /** The loop whose task is running, if any is. */
  @Nullable SimulatedLoop running() {
    return running;
  }

  void runOn(SimulatedLoop loop, Runnable task) {
    running = loop;
    try {
      task.run();
    } catch (RuntimeException e) {
      loop.machine().crash(e);
    } finally {
      running = null;
    }
  }

  /**
   * Does {@code effect} at the caller's own time. A task that has blocked is ahead of the world, so
   * its effects wait until the world catches up, and never happen if its process dies first.
   */
  void inCallersTime(Runnable effect) {
    SimulatedLoop caller = running;
    if (caller == null || caller.nowNanos() == nowNanos) {
      effect.run();
      return;
    }
    at(
        caller.nowNanos(),
        () -> {
          if (caller.isAlive()) {
            effect.run();
          }
        });
  }

  /** Adds to the trace that {@code what} happened now. */
  void trace(long what) {
    traceHash = mix(mix(traceHash + nowNanos) + what);
  }

  long traceHash() {
    return traceHash;
  }

  private static long mix(long value) {
    long spread = value * 0x9E3779B97F4A7C15L;
    return spread ^ (spread >>> 32);
  }
}
