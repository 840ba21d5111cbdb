package dev.keel.runtime;

/** A task that is waiting for its time. */
public interface Timer {
  /** Keeps the task from running, if it has not yet. Call it on the loop that scheduled it. */
  void cancel();
}
