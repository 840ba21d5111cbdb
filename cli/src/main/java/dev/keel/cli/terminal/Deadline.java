package dev.keel.cli.terminal;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A bound on a loop that waits for something outside this process. */
public record Deadline(long nanos) {
  private static final Duration PAUSE = Duration.ofMillis(25);

  public static Deadline after(Duration wait) {
    return new Deadline(System.nanoTime() + TimeUnit.NANOSECONDS.convert(wait));
  }

  public boolean hasPassed() {
    return System.nanoTime() - nanos >= 0;
  }

  /** Polls the condition, and says whether it held before the deadline. */
  public boolean await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (hasPassed()) {
        return false;
      }
      pause();
    }
    return true;
  }

  /** The gap between two attempts. */
  public static void pause() {
    LockSupport.parkNanos(PAUSE.toNanos());
  }
}
