package dev.keel.lab.cluster.chaos;

import dev.keel.cli.terminal.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Waits for a condition, and fails the round if the cluster is stuck or a broker has exited by
 * itself. The limit says nothing of speed: the checker holds the history to its deadlines.
 *
 * @param exits describes each broker that has exited by itself
 */
record ClusterWaiter(Supplier<List<String>> exits) {
  static final Duration LIMIT = Duration.ofMinutes(3);

  void until(String what, BooleanSupplier condition) {
    if (!within(LIMIT, condition)) {
      throw new RoundFailure("It took over %d s until %s.".formatted(LIMIT.toSeconds(), what));
    }
  }

  <T> T answer(String what, CompletableFuture<T> future) {
    until(what, future::isDone);
    try {
      return future.join();
    } catch (CompletionException e) {
      throw new RoundFailure(
          "This failed in a cluster that was whole: %s. %s".formatted(what, e.getCause()));
    }
  }

  boolean within(Duration limit, BooleanSupplier condition) {
    return Deadline.after(limit)
        .await(
            () -> {
              requireNoExit();
              return condition.getAsBoolean();
            });
  }

  void pass(Duration time) {
    within(time, () -> false);
  }

  private void requireNoExit() {
    List<String> found = exits.get();
    if (!found.isEmpty()) {
      throw new RoundFailure(String.join("\n", found));
    }
  }
}
