package dev.keel.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A timer for deadlines that are mostly overtaken by later ones. Setting it later than it is set
 * already costs nothing, so it may fire early: its owner looks at the time, and sets it again.
 */
public final class DeadlineTimer {
  private final Loop loop;
  private final Runnable task;
  private @Nullable Timer timer;
  private long dueNanos;

  public DeadlineTimer(Loop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /** Has the task run no later than when the loop's clock reads {@code deadlineNanos}. */
  public void fireBy(long deadlineNanos) {
    if (timer == null || deadlineNanos - dueNanos < 0) {
      cancel();
      dueNanos = deadlineNanos;
      timer = loop.schedule(Duration.ofNanos(Math.max(0, dueNanos - loop.nanoTime())), this::fire);
    }
  }

  public void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void fire() {
    timer = null;
    task.run();
  }
}
