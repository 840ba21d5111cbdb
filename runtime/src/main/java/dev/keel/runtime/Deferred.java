package dev.keel.runtime;

/**
 * A task that runs once at the end of a loop's turn, however often it is asked for in that turn.
 */
public final class Deferred {
  private final Loop loop;
  private final Runnable task;
  private boolean due;

  public Deferred(Loop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  public void request() {
    if (!due) {
      due = true;
      loop.defer(this::run);
    }
  }

  private void run() {
    due = false;
    task.run();
  }
}
