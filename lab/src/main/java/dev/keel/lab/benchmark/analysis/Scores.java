package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.workload.Workload;
import dev.keel.lab.checker.rules.ViolationKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every figure that comes from a run's history, as {@code workloads/README.md} defines it. A wait
 * that never ended is infinite, and a figure that does not apply is null.
 *
 * @param violations only the kinds that occurred
 * @param undelivered also those of the warm-up, which is checked though it is not scored
 * @param stallMaxMs the greater of the two that follow it
 * @param steadyP50Ms like the two that follow it, that of the phase in which it is worst
 * @param worstTopics up to ten, of those in which any steady pair waited over 100 ms
 * @param faultlessHandoverMaxMs of the churn windows that overlap no fault window
 * @param catchUpPairs the events from before their joining that late groups had to read
 * @param catchUpP99Ms of the prompt pairs of the seconds in which they did
 * @param scheduledEvents like the three that follow it, of the scored phases
 * @param deliveries pairs that were delivered, each counted once
 * @param timeline the seconds that have prompt pairs
 */
public record Scores(
    List<Scores.Violations> violations,
    long undelivered,
    @Nullable Double stallMaxMs,
    @Nullable Double pairStallMaxMs,
    @Nullable Double commitStallMaxMs,
    @Nullable Double steadyP50Ms,
    @Nullable Double steadyP99Ms,
    @Nullable Double steadyP999Ms,
    List<Scores.SteadyPhase> phases,
    @Nullable Double worstSecondP99Ms,
    long starved,
    List<Scores.SlowTopic> worstTopics,
    @Nullable Double ackP99Ms,
    @Nullable Double commitP99Ms,
    List<Scores.Settling> settleS,
    Scores.Handovers handoverMaxMs,
    Scores.Handovers faultlessHandoverMaxMs,
    @Nullable Double catchUpS,
    long catchUpPairs,
    @Nullable Double catchUpP99Ms,
    long redelivered,
    @Nullable Double sendLagP99Ms,
    long scheduledEvents,
    long acknowledgedEvents,
    long pairs,
    long deliveries,
    List<Scores.Second> timeline) {
  public record Violations(ViolationKind kind, long count, List<String> examples) {}

  /** The steady pairs of a scored phase. The warm-up is phase 0. */
  public record SteadyPhase(
      int phase,
      long pairs,
      @Nullable Double p50Ms,
      @Nullable Double p99Ms,
      @Nullable Double p999Ms) {}

  /**
   * A topic whose readers waited.
   *
   * @param starved how many of its subscriptions are
   * @param slowPairs the steady pairs that waited over 100 ms
   */
  public record SlowTopic(int rank, String name, int starved, long steadyPairs, long slowPairs) {}

  /** How long things took to settle after a fault, by its index, started or ended. */
  public record Settling(int fault, Edge edge, double atS, double seconds) {}

  public enum Edge {
    START,
    END
  }

  public record Handovers(
      @Nullable Double leave, @Nullable Double crash, @Nullable Double freeze) {}

  /** The prompt pairs of one second of intended time. */
  public record Second(int second, long pairs, double p50Ms, double p99Ms, double maxMs) {}

  public long violationCount() {
    return violations.stream().mapToLong(Violations::count).sum();
  }

  /** The history's part of being correct. Faults and splits are for others to vouch for. */
  public boolean correct() {
    return violations.isEmpty() && undelivered == 0;
  }

  /** Why the history does not meet the target, in words. It does if there is no reason. */
  public List<String> shortfalls(Workload workload) {
    return new ServiceLevel(this, workload).shortfalls();
  }
}
