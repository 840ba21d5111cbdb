package dev.keel.lab.bench.fleet;

import dev.keel.lab.bench.system.Operator;
import dev.keel.lab.workload.Cast;
import dev.keel.lab.workload.Fault;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Applies a workload's faults to a fleet, each at its time, in the background. */
public final class FaultRunner implements AutoCloseable {
  /**
   * What became of one fault.
   *
   * @param applied whether it was seen to take hold on time, and to be undone when due
   * @param brokers the indexes of the servers that it was aimed at
   * @param startedNanos from the start of the first phase
   * @param repairSeconds from {@code at_s}; empty if it needs no repair, or none was reached
   * @param note why it was not applied, or anything else unusual; otherwise empty
   */
  public record Applied(
      Fault fault,
      boolean applied,
      List<Integer> brokers,
      long startedNanos,
      int groupsMoved,
      OptionalDouble repairSeconds,
      String note) {}

  private static final long PATIENCE_SECONDS = 30;

  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("fault-", 0).daemon().factory());
  private final Timeline timeline;
  private final List<Episode> episodes;

  /**
   * Begins at once.
   *
   * @param zeroNanoTime what {@link System#nanoTime} reads as the first phase begins
   * @param recordsSentByBroker running totals, at most a second old
   */
  public FaultRunner(
      Fleet fleet,
      Operator operator,
      Cast cast,
      long zeroNanoTime,
      Supplier<long[]> recordsSentByBroker) {
    timeline = new Timeline(zeroNanoTime);
    Scene scene = new Scene(fleet, operator, cast, timeline, threads);
    episodes =
        cast.workload().faults().stream()
            .map(fault -> new Episode(scene, fault, recordsSentByBroker))
            .toList();
    for (int i = 0; i < episodes.size(); i++) {
      Episode episode = episodes.get(i);
      List<Episode> earlier = episodes.subList(0, i);
      threads.execute(() -> episode.play(earlier));
    }
  }

  /** Stops, undoes any fault that was to be undone later, and says what became of each. */
  public List<Applied> finish() {
    timeline.end();
    threads.shutdown();
    try {
      threads.awaitTermination(PATIENCE_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    close();
    return episodes.stream().map(Episode::result).toList();
  }

  @Override
  public void close() {
    timeline.end();
    threads.shutdownNow();
  }
}
