package dev.keel.runtime.real;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Hands tasks from one loop to another in order. A turn's go in one batch, unless they hold much
 * input.
 */
final class HandoffQueue {
  private static final int MAX_BATCHES_IN_FLIGHT = 4;

  /** One turn may read from any number of sockets. */
  private static final int FULL_BATCH_BYTES = 8 << 20;

  /** The other loop may have stopped, and then never frees capacity. */
  private static final long STOP_POLL_MILLIS = 100;

  private final RealLoop destination;
  private final Semaphore inFlight = new Semaphore(MAX_BATCHES_IN_FLIGHT);
  private List<Runnable> pending = new ArrayList<>();
  private long pendingBytes;

  HandoffQueue(RealLoop destination) {
    this.destination = destination;
  }

  void add(Runnable task) {
    pending.add(task);
  }

  /** Counts memory that the pending tasks hold. A full batch leaves at once, with backpressure. */
  void noteInput(int bytes) {
    pendingBytes += bytes;
    if (pendingBytes >= FULL_BATCH_BYTES) {
      flush(true);
    }
  }

  /**
   * Hands over the pending tasks.
   *
   * @param backpressure whether to block this loop while the other is behind, which leaves unread
   *     input in its sockets. Of two loops, only one may.
   */
  void flush(boolean backpressure) {
    pendingBytes = 0;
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
      while (!destination.netty().isShuttingDown()) {
        if (inFlight.tryAcquire(STOP_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
          return true;
        }
      }
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
