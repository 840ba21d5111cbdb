package dev.keel.lab.bench.fleet;

import dev.keel.lab.bench.system.Operator;
import dev.keel.lab.workload.Cast;
import dev.keel.lab.workload.Span;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** What all the faults of one run share. */
record Scene(Fleet fleet, Operator operator, Cast cast, Timeline timeline, Executor threads) {
  /** Asks a question in the background at a set time, unless the run has ended by then. */
  <T> CompletableFuture<T> at(long nanos, Supplier<T> question) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (!timeline.reach(nanos)) {
            throw new CancellationException("The run ended first.");
          }
          return question.get();
        },
        threads);
  }

  /** The time allowed for asking after every group or topic. */
  long lookUpNanos() {
    return Span.nanos(1.5 + Math.max(cast.groups().size(), cast.topics().size()) / 10_000.0);
  }

  int[] coordinators() {
    return operator.coordinators(cast.groups().stream().map(Cast.Group::name).toList());
  }

  long[] metadataLed() {
    return operator.metadataLed(cast.topics().stream().map(Cast.Topic::name).toList());
  }
}
