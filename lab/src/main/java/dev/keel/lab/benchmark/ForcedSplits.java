package dev.keel.lab.benchmark;

import dev.keel.lab.benchmark.generator.Payloads;
import dev.keel.lab.benchmark.result.RunResult;
import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Asks for each of a population's splits at its time, without waiting for those before it. One that
 * is made only after the longest drain has not completed.
 */
final class ForcedSplits {
  private final Population population;
  private final SystemOperator operator;
  private final AtomicLong completed = new AtomicLong();
  private final List<Thread> askers = new ArrayList<>();

  ForcedSplits(Population population, SystemOperator operator, long zeroNanoTime) {
    this.population = population;
    this.operator = operator;
    Payloads payloads = new Payloads(population);
    for (Population.Split split :
        operator.canSplit() ? population.splits() : List.<Population.Split>of()) {
      askers.add(
          Thread.ofVirtual()
              .start(() -> ask(split, payloads.key(split.topic(), split.key()), zeroNanoTime)));
    }
  }

  RunResult.Splits finish() throws InterruptedException {
    for (Thread asker : askers) {
      asker.join();
    }
    long made =
        operator.splitsMade(population.topics().stream().map(Population.Topic::name).toList());
    return new RunResult.Splits(
        population.splits().size(),
        completed.get(),
        Math.max(0, made - completed.get()),
        !operator.canSplit());
  }

  private void ask(Population.Split split, byte[] key, long zeroNanoTime) {
    try {
      Thread.sleep(Duration.ofNanos(zeroNanoTime + split.atNanos() - System.nanoTime()));
      boolean made = operator.split(population.topics().get(split.topic()).name(), key);
      long drainEndNanos = population.workload().lastPhase().toNanos() + Workload.DRAIN.toNanos();
      completed.addAndGet(made && System.nanoTime() - zeroNanoTime <= drainEndNanos ? 1 : 0);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
