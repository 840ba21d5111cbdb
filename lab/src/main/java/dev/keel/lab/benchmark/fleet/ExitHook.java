package dev.keel.lab.benchmark.fleet;

/** A clean-up that runs once: when it is closed, or else when the JVM is told to end. */
final class ExitHook implements AutoCloseable {
  private final Runnable cleanUp;
  private final Thread hook = new Thread(this::runOnce, "clean-up");
  private boolean done;

  ExitHook(Runnable cleanUp) {
    this.cleanUp = cleanUp;
    Runtime.getRuntime().addShutdownHook(hook);
  }

  @Override
  public void close() {
    runOnce();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException ending) {
      // The hook has been started already, and finds nothing left to do.
    }
  }

  private synchronized void runOnce() {
    if (!done) {
      done = true;
      cleanUp.run();
    }
  }
}
