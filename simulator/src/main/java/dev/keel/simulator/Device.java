package dev.keel.simulator;

import java.util.ArrayDeque;

/**
 * The latency model of one disk, which serves one call at a time. A call changes the disk's
 * contents at once, since the task that made it cannot be suspended, and leaves a way to undo that
 * in case the process dies before the call's time has come.
 */
final class Device {
  private static final Latency ACCESS = Latency.micros(2, 20);
  private static final Latency SLOW_FLUSH = Latency.micros(5_000, 50_000);
  private static final int FLUSHES_PER_SLOW_ONE = 200;

  private record Change(long doneNanos, Runnable undo) {}

  private final Timeline timeline;
  private final ArrayDeque<Change> ahead = new ArrayDeque<>();
  private Latency slowFlush = SLOW_FLUSH;
  private Latency usualFlush = Latency.micros(200, 2_000);
  private long busyUntilNanos;
  private long maxExtraFlushNanos;
  private long writeBytesPerSecond = Long.MAX_VALUE;
  private boolean nextFlushFails;

  Device(Timeline timeline) {
    this.timeline = timeline;
  }

  /** Reads wait their turn too, so that nothing acts on a write that may yet be undone. */
  void read() {
    SimulatedLoop caller = timeline.running();
    if (caller != null) {
      block(caller, ACCESS);
    }
  }

  void change(Runnable undo) {
    record(ACCESS, undo);
  }

  void write(long bytes, Runnable undo) {
    record(ACCESS.delayedBy(bytes * 1_000_000_000L / writeBytesPerSecond), undo);
  }

  void flush(Runnable undo) {
    flush(maxExtraFlushNanos, undo);
  }

  /** A flush that {@link #slowFlushesBy} does not slow. */
  void flushPromptly(Runnable undo) {
    flush(0, undo);
  }

  private void flush(long mostExtraNanos, Runnable undo) {
    boolean slow = timeline.random().nextInt(FLUSHES_PER_SLOW_ONE) == 0;
    record((slow ? slowFlush : usualFlush).stretchedBy(mostExtraNanos), undo);
  }

  void setEveryFlush(Latency latency) {
    usualFlush = latency;
    slowFlush = latency;
  }

  void setUsualFlush(Latency latency) {
    usualFlush = latency;
  }

  void setWriteSpeed(long bytesPerSecond) {
    writeBytesPerSecond = bytesPerSecond;
  }

  void slowFlushesBy(long mostNanos) {
    maxExtraFlushNanos = mostNanos;
  }

  void setNextFlushFails(boolean fails) {
    nextFlushFails = fails;
  }

  /** Only one flush fails. */
  boolean takeFlushFailure() {
    boolean fails = nextFlushFails;
    nextFlushFails = false;
    return fails;
  }

  boolean isBusy() {
    return busyUntilNanos > timeline.nowNanos();
  }

  /** Takes back every call whose time has not come. */
  void rewind() {
    forgetPast();
    while (!ahead.isEmpty()) {
      ahead.removeLast().undo().run();
    }
    busyUntilNanos = 0;
  }

  private void record(Latency latency, Runnable undo) {
    SimulatedLoop caller = timeline.running();
    if (caller == null) {
      // This change is final, and it rests on those before it.
      ahead.clear();
      return;
    }
    forgetPast();
    block(caller, latency);
    ahead.add(new Change(busyUntilNanos, undo));
  }

  private void block(SimulatedLoop caller, Latency latency) {
    busyUntilNanos =
        Math.max(busyUntilNanos, caller.nowNanos()) + latency.drawNanos(timeline.random());
    caller.blockUntil(busyUntilNanos);
  }

  private void forgetPast() {
    while (!ahead.isEmpty() && ahead.getFirst().doneNanos() <= timeline.nowNanos()) {
      ahead.removeFirst();
    }
  }
}
