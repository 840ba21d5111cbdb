package dev.keel.runtime.real;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Hands tasks from one loop to another in order, all of a turn's in one batch. */
final class HandoffQueue {
  private static final int MAX_BATCHES_IN_FLIGHT = 4;

  /** The other loop may have stopped, and then never frees capacity. */
  private static final long MAX_WAIT_MILLIS = 1_000;

  private final RealLoop destination;
  private final Semaphore inFlight = new Semaphore(MAX_BATCHES_IN_FLIGHT);
  private List<Runnable> pending = new ArrayList<>();

  HandoffQueue(RealLoop destination) {
    this.destination = destination;
  }

  void add(Runnable task) {
    pending.add(task);
  }

  /**
   * Hands over the pending tasks.
   *
   * @param backpressure whether to block this loop while the other is behind, which leaves unread
   *     input in its sockets. Of two loops, only one may.
   */
  void flush(boolean backpressure) {
    if (pending.isEmpty()) {
      return;
    }
    List<Runnable> tasks = pending;
    pending = new ArrayList<>();
    boolean counted = backpressure && awaitCapacity();
    destination.execute(
        () -> {
          for (Runnable task : tasks) {
            destination.noteWork();
            destination.run(task);
          }
          if (counted) {
            inFlight.release();
          }
        });
  }

  private boolean awaitCapacity() {
    try {
      return inFlight.tryAcquire(MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
