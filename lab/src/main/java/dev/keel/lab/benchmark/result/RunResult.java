package dev.keel.lab.benchmark.result;

import dev.keel.lab.benchmark.analysis.Scores;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.machine.MachineLimits;
import dev.keel.lab.benchmark.workload.ScheduledFault;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One run of one workload on one system.
 *
 * @param workload the file's name, without its ending
 * @param timeFactor by how much the phases were shortened
 * @param errors why the run is not correct; it is if there is no reason
 * @param shortfalls why it does not meet the target, apart from its errors
 * @param phaseEndsS when each phase ended
 * @param capacityEventsPerS set on the best run of a capacity search: its highest phase's rate
 */
public record RunResult(
    String system,
    String workload,
    long seed,
    double rateFactor,
    double timeFactor,
    List<String> errors,
    List<String> shortfalls,
    Scores scores,
    RunResult.Splits splits,
    List<RunResult.FaultResult> faults,
    RunResult.Cost cost,
    double setupS,
    double clockErrorMs,
    List<Double> phaseEndsS,
    Map<String, String> settings,
    MachineLimits machine,
    @Nullable Double capacityEventsPerS) {
  private static final double GENERATOR_LIMIT_MS = 5;

  /** A system that has no splits skips those that are asked for. */
  public record Splits(long asked, long completed, long own, boolean skipped) {}

  /**
   * One fault, and the requests of its window.
   *
   * @param storedBytes what the targets' disks held as it began
   * @param repairS for a wipe or a kill with no return: infinite if repair was not reached
   */
  public record FaultResult(
      ScheduledFault fault,
      boolean applied,
      List<Integer> brokers,
      long extraRequests,
      long peakExtraRequestsPerS,
      int groupsMoved,
      long storedBytes,
      @Nullable Double repairS) {}

  /**
   * What the scored phases took. {@code servers} is null if the run did not start them itself.
   *
   * @param coldBytes what the servers stored as the last cold phase began
   */
  public record Cost(
      @Nullable Double eventsPerCoreS,
      double deliveriesPerS,
      double clientCpuS,
      ServerFleet.@Nullable Usage servers,
      @Nullable Long coldBytes) {}

  public boolean correct() {
    return errors.isEmpty();
  }

  public boolean meetsTarget() {
    return correct() && shortfalls.isEmpty();
  }

  public boolean limitedByGenerator() {
    return scores.sendLagP99Ms() != null && scores.sendLagP99Ms() > GENERATOR_LIMIT_MS;
  }

  /** The longest of the run's repairs, or null if it needed none. */
  public @Nullable Double repairS() {
    return faults.stream()
        .map(FaultResult::repairS)
        .filter(Objects::nonNull)
        .max(Double::compare)
        .orElse(null);
  }

  public RunResult withCapacity(double eventsPerS) {
    return new RunResult(
        system,
        workload,
        seed,
        rateFactor,
        timeFactor,
        errors,
        shortfalls,
        scores,
        splits,
        faults,
        cost,
        setupS,
        clockErrorMs,
        phaseEndsS,
        settings,
        machine,
        eventsPerS);
  }
}
