package dev.keel.simulator;

import static dev.keel.protocol.Invariant.check;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The simulation's clock and event queue. Events run in order of time, and then of scheduling. */
final class Timeline {
  private record Event(long atNanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atNanos != other.atNanos
          ? Long.compare(atNanos, other.atNanos)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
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
    events.add(new Event(atNanos, planned++, action));
  }

  /** Runs the next event, or moves on to the deadline and answers false if none comes by then. */
  boolean step(long deadlineNanos) {
    check(running == null, "a task does not run the world");
    Event next = events.peek();
    if (next == null || next.atNanos() > deadlineNanos) {
      nowNanos = deadlineNanos;
      return false;
    }
    events.remove();
    nowNanos = next.atNanos();
    next.action().run();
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
