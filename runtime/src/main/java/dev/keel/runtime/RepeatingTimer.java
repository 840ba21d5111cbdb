package dev.keel.runtime;

import java.time.Duration;
import java.util.function.Supplier;

/** A timer that sets itself again each time it fires. */
final class RepeatingTimer implements Timer {
  private final Loop loop;
  private final Supplier<Duration> gap;
  private final Runnable task;
  private Timer next;

  RepeatingTimer(Loop loop, Supplier<Duration> gap, Runnable task) {
    this.loop = loop;
    this.gap = gap;
    this.task = task;
    this.next = loop.schedule(gap.get(), this::fire);
  }

  private void fire() {
    next = loop.schedule(gap.get(), this::fire);
    task.run();
  }

  @Override
  public void cancel() {
    next.cancel();
  }
}
