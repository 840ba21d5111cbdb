package dev.keel.lab.benchmark.fleet;

import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.TimeSpan;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The fleet, operator and clock that all the faults of one benchmark run share. */
record FaultRunContext(
    ServerFleet fleet,
    SystemOperator operator,
    Population population,
    RunTimeline timeline,
    Executor threads) {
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
    return TimeSpan.nanos(
        1.5 + Math.max(population.groups().size(), population.topics().size()) / 10_000.0);
  }

  int[] coordinators() {
    return operator.coordinators(population.groups().stream().map(Population.Group::name).toList());
  }

  long[] metadataLed() {
    return operator.metadataLed(population.topics().stream().map(Population.Topic::name).toList());
  }
}
