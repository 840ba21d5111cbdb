package dev.keel.lab.cluster.simulation;

import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs the simulations of many seeds on several threads, and sums their reports. */
public final class SeedRunner {
  private final PrimitiveIterator.OfLong seeds;
  private final int minBrokers;
  private final BiConsumer<SimulationReport, SimulationReport> progress;
  private SimulationReport total = SimulationReport.NONE;

  /**
   * {@code progress} hears of each run as it ends, and of the total so far, on one thread at a
   * time.
   */
  public SeedRunner(
      LongStream seeds, int minBrokers, BiConsumer<SimulationReport, SimulationReport> progress) {
    this.seeds = seeds.iterator();
    this.minBrokers = minBrokers;
    this.progress = progress;
  }

  public SimulationReport run(int threads) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      Stream.generate(() -> CompletableFuture.runAsync(this::work, pool))
          .limit(threads)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return total;
  }

  private void work() {
    for (OptionalLong seed = next(); seed.isPresent(); seed = next()) {
      add(new Simulation(seed.getAsLong(), minBrokers, line -> {}).run());
    }
  }

  private synchronized OptionalLong next() {
    return seeds.hasNext() ? OptionalLong.of(seeds.nextLong()) : OptionalLong.empty();
  }

  private synchronized void add(SimulationReport one) {
    total = total.plus(one);
    progress.accept(one, total);
  }
}
