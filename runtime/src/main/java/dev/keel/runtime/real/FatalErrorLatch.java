package dev.keel.runtime.real;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Stops all of a host's loops at the first uncaught exception on any of them. */
final class FatalErrorLatch {
  private final AtomicBoolean tripped = new AtomicBoolean();
  private final Consumer<Throwable> onFatal;

  FatalErrorLatch(Consumer<Throwable> onFatal) {
    this.onFatal = onFatal;
  }

  void run(Runnable task) {
    if (tripped.get()) {
      return;
    }
    try {
      task.run();
    } catch (Throwable e) {
      trip(e);
    }
  }

  void trip(Throwable cause) {
    if (tripped.compareAndSet(false, true)) {
      onFatal.accept(cause);
    }
  }
}
