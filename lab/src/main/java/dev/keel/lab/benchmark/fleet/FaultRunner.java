package dev.keel.lab.benchmark.fleet;

import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.ScheduledFault;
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
   * @param storedBytes what their disks held as it began
   * @param repairSeconds from {@code at_s}; empty if it needs no repair, or none was reached
   * @param note why it was not applied, or anything else unusual; otherwise empty
   */
  public record Applied(
      ScheduledFault fault,
      boolean applied,
      List<Integer> brokers,
      long startedNanos,
      int groupsMoved,
      long storedBytes,
      OptionalDouble repairSeconds,
      String note) {}

  private static final long TIMEOUT_SECONDS = 30;

  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("fault-", 0).daemon().factory());
  private final RunTimeline timeline;
  private final List<FaultExecution> faultExecutions;

  /**
   * Begins at once.
   *
   * @param zeroNanoTime what {@link System#nanoTime} reads as the first phase begins
   * @param recordsSentByBroker running totals, at most a second old
   */
  public FaultRunner(
      ServerFleet fleet,
      SystemOperator operator,
      Population population,
      long zeroNanoTime,
      Supplier<long[]> recordsSentByBroker) {
    timeline = new RunTimeline(zeroNanoTime);
    FaultRunContext context = new FaultRunContext(fleet, operator, population, timeline, threads);
    faultExecutions =
        population.workload().faults().stream()
            .map(fault -> new FaultExecution(context, fault, recordsSentByBroker))
            .toList();
    for (int i = 0; i < faultExecutions.size(); i++) {
      FaultExecution faultExecution = faultExecutions.get(i);
      List<FaultExecution> earlier = faultExecutions.subList(0, i);
      threads.execute(() -> faultExecution.play(earlier));
    }
  }

  /** Stops, undoes any fault that was to be undone later, and says what became of each. */
  public List<Applied> finish() {
    timeline.end();
    threads.shutdown();
    try {
      threads.awaitTermination(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    close();
    return faultExecutions.stream().map(FaultExecution::result).toList();
  }

  @Override
  public void close() {
    timeline.end();
    threads.shutdownNow();
  }
}
