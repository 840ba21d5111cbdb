package dev.keel.runtime;

import java.time.Duration;

/** A timer that sets itself again each time it fires. */
final class Repeating implements Timer {
  private final Loop loop;
  private final Duration period;
  private final Runnable task;
  private Timer next;

  Repeating(Loop loop, Duration period, Runnable task) {
    this.loop = loop;
    this.period = period;
    this.task = task;
    this.next = loop.schedule(period, this::fire);
  }

  private void fire() {
    next = loop.schedule(period, this::fire);
    task.run();
  }

  @Override
  public void cancel() {
    next.cancel();
  }
}
