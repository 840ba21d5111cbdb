package dev.keel.lab.benchmark.report;

import static dev.keel.lab.benchmark.report.ReportMetric.Rule.CAPACITY;
import static dev.keel.lab.benchmark.report.ReportMetric.Rule.FACT;
import static dev.keel.lab.benchmark.report.ReportMetric.Rule.LEAST_WINS;
import static dev.keel.lab.benchmark.report.ReportMetric.Rule.MOST_WINS;
import static dev.keel.lab.benchmark.report.ReportMetric.Rule.UNRANKED;
import static dev.keel.lab.benchmark.report.ReportMetric.Rule.WORST_SEED;

import dev.keel.lab.benchmark.analysis.Scores;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.result.RunResult;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The figures of {@code workloads/README.md}, by their names there. */
final class ReportMetrics {
  private static final double MIB = 1 << 20;

  static final List<ReportMetric> VERDICT =
      List.of(
          new ReportMetric(
              "violations", "promises broken", FACT, run -> run.scores().violationCount()),
          new ReportMetric(
              "undelivered", "pairs never delivered", FACT, run -> run.scores().undelivered()),
          new ReportMetric(
              "capacity_events_per_s",
              "highest rate that meets the target",
              CAPACITY,
              RunResult::capacityEventsPerS),
          new ReportMetric(
              "rate_factor",
              "of the runs below",
              UNRANKED,
              run -> run.capacityEventsPerS() == null ? null : run.rateFactor()));

  static final List<ReportMetric> WAITS =
      List.of(
          score("steady_p50_ms", "wait of steady pairs, in the worst phase", Scores::steadyP50Ms),
          score("steady_p99_ms", "the target is 25", Scores::steadyP99Ms),
          score("steady_p999_ms", "", Scores::steadyP999Ms),
          score("stall_max_ms", "longest wait or commit", Scores::stallMaxMs),
          new ReportMetric(
              "stall_max_ms", "of the worst seed", WORST_SEED, run -> run.scores().stallMaxMs()),
          score("pair_stall_max_ms", "longest wait", Scores::pairStallMaxMs),
          score("commit_stall_max_ms", "longest commit", Scores::commitStallMaxMs),
          score("worst_second_p99_ms", "", Scores::worstSecondP99Ms),
          score("starved", "subscriptions often over 100 ms", Scores::starved),
          score("ack_p99_ms", "", Scores::ackP99Ms),
          score("commit_p99_ms", "", Scores::commitP99Ms));

  static final List<ReportMetric> CHANGES =
      List.of(
          score(
              "settle_s", "longest, after a fault starts or ends", ReportMetrics::longestSettling),
          new ReportMetric(
              "extra_requests",
              "in all fault windows",
              LEAST_WINS,
              run -> faults(run, RunResult.FaultResult::extraRequests, Double::sum)),
          new ReportMetric(
              "extra_requests",
              "in the peak second",
              LEAST_WINS,
              run -> faults(run, RunResult.FaultResult::peakExtraRequestsPerS, Double::max)),
          new ReportMetric(
              "groups_moved",
              "to another coordinator",
              UNRANKED,
              run -> faults(run, RunResult.FaultResult::groupsMoved, Double::sum)),
          new ReportMetric(
              "repair_s", "until all data has three replicas", LEAST_WINS, RunResult::repairS),
          score("handover_max_ms", "after a leave", scores -> scores.handoverMaxMs().leave()),
          score("handover_max_ms", "after a crash", scores -> scores.handoverMaxMs().crash()),
          score("handover_max_ms", "after a freeze", scores -> scores.handoverMaxMs().freeze()),
          score("catch_up_s", "of late groups", Scores::catchUpS),
          score("redelivered", "", Scores::redelivered),
          forcedSplits("forced, asked for", RunResult.Splits::asked),
          forcedSplits("forced, completed", RunResult.Splits::completed),
          new ReportMetric(
              "splits",
              "the system's own",
              FACT,
              run -> run.splits().skipped() ? null : run.splits().own()));

  static final List<ReportMetric> COST =
      List.of(
          new ReportMetric(
              "events_per_core_s",
              "acknowledged, by server CPU",
              MOST_WINS,
              run -> run.cost().eventsPerCoreS()),
          new ReportMetric("deliveries_per_s", "", UNRANKED, run -> run.cost().deliveriesPerS()),
          servers("server_cpu_s", "", ServerFleet.Usage::cpuSeconds),
          new ReportMetric("client_cpu_s", "", LEAST_WINS, run -> run.cost().clientCpuS()),
          servers(
              "peak_memory_mib", "of the largest server", used -> used.peakResidentBytes() / MIB),
          servers("written_mib", "to disk", used -> used.bytesWritten() / MIB),
          servers("open_connections", "", ServerFleet.Usage::openConnections),
          new ReportMetric("setup_s", "", LEAST_WINS, RunResult::setupS),
          new ReportMetric(
              "send_lag_p99_ms",
              "above 5, the generator was the limit",
              FACT,
              run -> run.scores().sendLagP99Ms()));

  static final List<ReportMetric> LIMITS =
      List.of(
          new ReportMetric(
              "flush_p50_ms", "of a small append", FACT, run -> run.machine().flushP50Ms()),
          new ReportMetric("flush_p99_ms", "", FACT, run -> run.machine().flushP99Ms()),
          new ReportMetric(
              "flushed_mib_per_s",
              "by one writer",
              FACT,
              run -> run.machine().flushedBytesPerS() / MIB),
          new ReportMetric(
              "round_trip_p50_ms",
              "over TCP on loopback",
              FACT,
              run -> run.machine().roundTripP50Ms()),
          new ReportMetric("round_trip_p99_ms", "", FACT, run -> run.machine().roundTripP99Ms()),
          new ReportMetric("clock_error_ms", "between generators", FACT, RunResult::clockErrorMs));

  private ReportMetrics() {}

  private static ReportMetric score(
      String name, String meaning, Function<Scores, @Nullable Number> of) {
    return new ReportMetric(name, meaning, LEAST_WINS, run -> of.apply(run.scores()));
  }

  private static ReportMetric servers(
      String name, String meaning, ToDoubleFunction<ServerFleet.Usage> of) {
    return new ReportMetric(
        name,
        meaning,
        LEAST_WINS,
        run -> run.cost().servers() == null ? null : of.applyAsDouble(run.cost().servers()));
  }

  private static ReportMetric forcedSplits(String meaning, ToDoubleFunction<RunResult.Splits> of) {
    return new ReportMetric(
        "splits",
        meaning,
        FACT,
        run -> run.splits().asked() == 0 ? null : of.applyAsDouble(run.splits()));
  }

  private static @Nullable Double faults(
      RunResult run, ToDoubleFunction<RunResult.FaultResult> of, BinaryOperator<Double> combine) {
    return run.faults().stream().mapToDouble(of).boxed().reduce(combine).orElse(null);
  }

  private static @Nullable Double longestSettling(Scores scores) {
    return scores.settleS().stream().map(Scores.Settling::seconds).reduce(Double::max).orElse(null);
  }
}
