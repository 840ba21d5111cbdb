package dev.keel.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Waits for conditions. The limit only ends a run that has stuck; it says nothing of speed. */
final class Await {
  static final Duration LIMIT = Duration.ofMinutes(3);
  private static final int AT_ONCE = 8;

  private Await() {}

  static void until(String what, BooleanSupplier condition) {
    assertThat(Deadline.after(LIMIT).await(condition)).as(what).isTrue();
  }

  static <T> T answer(CompletableFuture<T> future) {
    return future.orTimeout(LIMIT.toSeconds(), TimeUnit.SECONDS).join();
  }

  /** Does something with each item, several at a time. */
  static <T> void each(List<T> items, Consumer<T> action) {
    try (ExecutorService pool = Executors.newFixedThreadPool(AT_ONCE)) {
      items.stream()
          .map(item -> CompletableFuture.runAsync(() -> action.accept(item), pool))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /** Makes one attempt, and pauses after a failure so that a caller's loop does not spin. */
  static <T> Optional<T> attempt(CompletableFuture<Result<T>> call) {
    if (answer(call) instanceof Result.Ok<T>(var value)) {
      return Optional.of(value);
    }
    Deadline.pause();
    return Optional.empty();
  }

  /** Tries until it is ok. Every attempt is in the history. */
  static <T> T ok(Supplier<CompletableFuture<Result<T>>> call) {
    Deadline deadline = Deadline.after(LIMIT);
    while (true) {
      Result<T> result = answer(call.get());
      if (result instanceof Result.Ok<T>(var value)) {
        return value;
      }
      assertThat(deadline.hasPassed()).as("still %s", result).isFalse();
      Deadline.pause();
    }
  }
}
