package dev.keel.runtime.real;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Carries tasks from one loop to another in order, all of a turn's in one crossing. */
final class HandoffQueue {
  private static final int MOST_CROSSINGS = 4;

  /** The other loop may have stopped, and then takes nothing in. */
  private static final long LONGEST_WAIT_MILLIS = 1_000;

  private final RealLoop destination;
  private final Semaphore crossings = new Semaphore(MOST_CROSSINGS);
  private List<Runnable> aboard = new ArrayList<>();

  HandoffQueue(RealLoop destination) {
    this.destination = destination;
  }

  void add(Runnable task) {
    aboard.add(task);
  }

  /**
   * Sends off what is aboard.
   *
   * @param waits whether to hold this loop up while the other is behind, which leaves what it has
   *     not read in its sockets. Of two loops, only one may.
   */
  void cross(boolean waits) {
    if (aboard.isEmpty()) {
      return;
    }
    List<Runnable> tasks = aboard;
    aboard = new ArrayList<>();
    boolean counted = waits && awaitRoom();
    destination.execute(
        () -> {
          for (Runnable task : tasks) {
            destination.noteWork();
            destination.run(task);
          }
          if (counted) {
            crossings.release();
          }
        });
  }

  private boolean awaitRoom() {
    try {
      return crossings.tryAcquire(LONGEST_WAIT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
