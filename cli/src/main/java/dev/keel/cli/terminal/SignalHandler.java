package dev.keel.cli.terminal;

import dev.keel.common.Done;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Lets a command end in its own way, and with its own exit status, on SIGINT or SIGTERM. A command
 * that never calls {@link #watch} is ended at once.
 */
public final class SignalHandler {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(20);
  private static final CompletableFuture<Integer> STATUS = new CompletableFuture<>();

  private SignalHandler() {}

  /** Completes when the process is asked to stop. It then has a while to reach {@link #exit}. */
  public static CompletableFuture<Done> watch() {
    CompletableFuture<Done> asked = new CompletableFuture<>();
    Runnable hook =
        () -> {
          asked.complete(Done.DONE);
          int status =
              STATUS.completeOnTimeout(1, SHUTDOWN_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
          Runtime.getRuntime().halt(status);
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "keel-interrupt"));
    return asked;
  }

  public static void exit(int status) {
    STATUS.complete(status);
    System.exit(status);
  }
}
