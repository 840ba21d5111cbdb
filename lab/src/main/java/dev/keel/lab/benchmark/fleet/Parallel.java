package dev.keel.lab.benchmark.fleet;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs a slow action for several servers at once. */
final class Parallel {
  private static final Executor OWN_THREAD = Thread.ofPlatform().daemon()::start;

  private Parallel() {}

  /** Returns when all have ended, and then throws if any did. */
  static <T> void forEach(List<T> items, Consumer<T> work) {
    CompletableFuture<?>[] all =
        items.stream()
            .map(item -> CompletableFuture.runAsync(() -> work.accept(item), OWN_THREAD))
            .toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.allOf(all).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
