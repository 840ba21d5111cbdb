package dev.keel.lab.benchmark.report;

import dev.keel.lab.benchmark.analysis.Scores;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.machine.MachineLimits;
import dev.keel.lab.benchmark.result.RunResult;
import dev.keel.lab.benchmark.workload.ScheduledFault;
import dev.keel.lab.fault.FaultKind;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Made-up results of a minute's run, in which a broker is killed for good at 30 s. */
public final class SampleResults {
  private static final MachineLimits MACHINE =
      new MachineLimits(8, 32L << 30, "Abacus", "Linux", "A JVM", "ext4", 0.5, 2, 5e8, 0.02, 0.1);
  private static final ScheduledFault KILL =
      new ScheduledFault(30, FaultKind.KILL, ScheduledFault.Target.RANDOM, 1, 0);

  private SampleResults() {}

  /** Its stall is a hundred times its steady p99. */
  public static RunResult run(String system, long seed, double p99Ms, String... errors) {
    return atRate(1, system, seed, p99Ms, errors);
  }

  static RunResult atRate(double factor, String system, long seed, double p99Ms, String... errors) {
    var fault =
        new RunResult.FaultResult(
            KILL, true, List.of(1), 900, 400, 10, 1L << 30, Double.POSITIVE_INFINITY);
    var cost =
        new RunResult.Cost(
            1e5 / p99Ms, 1500, 4, new ServerFleet.Usage(12, 1L << 30, 1L << 32, 90), null);
    return new RunResult(
        system,
        "ferry",
        seed,
        factor,
        1,
        List.of(errors),
        List.of(),
        scores(p99Ms),
        new RunResult.Splits(0, 0, 0, false),
        List.of(fault),
        cost,
        3,
        0,
        List.of(10.0, 60.0),
        Map.of("acks", "<all|most>"),
        MACHINE,
        null);
  }

  private static Scores scores(double p99Ms) {
    double stallMs = 100 * p99Ms;
    var none = new Scores.Handovers(null, null, null);
    List<Scores.Second> timeline =
        IntStream.range(0, 60)
            .mapToObj(
                second -> new Scores.Second(second, 1500, 1, p99Ms, second == 30 ? stallMs : p99Ms))
            .toList();
    return new Scores(
        List.of(), 0, stallMs, stallMs, 1.0, 1.0, p99Ms, 2 * p99Ms, List.of(), p99Ms, 0, List.of(),
        1.0, 1.0, List.of(), none, none, null, 0, null, 0, 0.1, 25_000, 25_000, 75_000, 75_000,
        timeline);
  }
}
