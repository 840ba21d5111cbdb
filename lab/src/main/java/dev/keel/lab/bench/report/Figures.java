package dev.keel.lab.bench.report;

import static dev.keel.lab.bench.report.Figure.Rule.CAPACITY;
import static dev.keel.lab.bench.report.Figure.Rule.FACT;
import static dev.keel.lab.bench.report.Figure.Rule.LEAST_WINS;
import static dev.keel.lab.bench.report.Figure.Rule.MOST_WINS;
import static dev.keel.lab.bench.report.Figure.Rule.UNRANKED;
import static dev.keel.lab.bench.report.Figure.Rule.WORST_SEED;

import dev.keel.lab.bench.fleet.Fleet;
import dev.keel.lab.bench.judge.Scores;
import dev.keel.lab.bench.result.RunResult;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The figures of {@code workloads/README.md}, by their names there. */
final class Figures {
  private static final double MIB = 1 << 20;

  static final List<Figure> VERDICT =
      List.of(
          new Figure("violations", "promises broken", FACT, run -> run.scores().violationCount()),
          new Figure(
              "undelivered", "pairs never delivered", FACT, run -> run.scores().undelivered()),
          new Figure(
              "capacity_events_per_s",
              "highest rate that meets the target",
              CAPACITY,
              RunResult::capacityEventsPerS),
          new Figure(
              "rate_factor",
              "of the runs below",
              UNRANKED,
              run -> run.capacityEventsPerS() == null ? null : run.rateFactor()));

  static final List<Figure> WAITS =
      List.of(
          score("steady_p50_ms", "wait of steady pairs, in the worst phase", Scores::steadyP50Ms),
          score("steady_p99_ms", "the target is 25", Scores::steadyP99Ms),
          score("steady_p999_ms", "", Scores::steadyP999Ms),
          score("stall_max_ms", "longest wait or commit", Scores::stallMaxMs),
          new Figure(
              "stall_max_ms", "of the worst seed", WORST_SEED, run -> run.scores().stallMaxMs()),
          score("pair_stall_max_ms", "longest wait", Scores::pairStallMaxMs),
          score("commit_stall_max_ms", "longest commit", Scores::commitStallMaxMs),
          score("worst_second_p99_ms", "", Scores::worstSecondP99Ms),
          score("starved", "subscriptions often over 100 ms", Scores::starved),
          score("ack_p99_ms", "", Scores::ackP99Ms),
          score("commit_p99_ms", "", Scores::commitP99Ms));

  static final List<Figure> CHANGES =
      List.of(
          score("settle_s", "longest, after a fault starts or ends", Figures::longestSettling),
          new Figure(
              "extra_requests",
              "in all fault windows",
              LEAST_WINS,
              run -> faults(run, RunResult.FaultResult::extraRequests, Double::sum)),
          new Figure(
              "extra_requests",
              "in the peak second",
              LEAST_WINS,
              run -> faults(run, RunResult.FaultResult::peakExtraRequestsPerS, Double::max)),
          new Figure(
              "groups_moved",
              "to another coordinator",
              UNRANKED,
              run -> faults(run, RunResult.FaultResult::groupsMoved, Double::sum)),
          new Figure(
              "repair_s", "until all data has three replicas", LEAST_WINS, RunResult::repairS),
          score("handover_max_ms", "after a leave", scores -> scores.handoverMaxMs().leave()),
          score("handover_max_ms", "after a crash", scores -> scores.handoverMaxMs().crash()),
          score("handover_max_ms", "after a freeze", scores -> scores.handoverMaxMs().freeze()),
          score("catch_up_s", "of late groups", Scores::catchUpS),
          score("redelivered", "", Scores::redelivered),
          forcedSplits("forced, asked for", RunResult.Splits::asked),
          forcedSplits("forced, completed", RunResult.Splits::completed),
          new Figure(
              "splits",
              "the system's own",
              FACT,
              run -> run.splits().skipped() ? null : run.splits().own()));

  static final List<Figure> COST =
      List.of(
          new Figure(
              "events_per_core_s",
              "acknowledged, by server CPU",
              MOST_WINS,
              run -> run.cost().eventsPerCoreS()),
          new Figure("deliveries_per_s", "", UNRANKED, run -> run.cost().deliveriesPerS()),
          servers("server_cpu_s", "", Fleet.Usage::cpuSeconds),
          new Figure("client_cpu_s", "", LEAST_WINS, run -> run.cost().clientCpuS()),
          servers(
              "peak_memory_mib", "of the largest server", used -> used.peakResidentBytes() / MIB),
          servers("written_mib", "to disk", used -> used.bytesWritten() / MIB),
          servers("open_connections", "", Fleet.Usage::openConnections),
          new Figure("setup_s", "", LEAST_WINS, RunResult::setupS),
          new Figure(
              "send_lag_p99_ms",
              "above 5, the generator was the limit",
              FACT,
              run -> run.scores().sendLagP99Ms()));

  static final List<Figure> LIMITS =
      List.of(
          new Figure("flush_p50_ms", "of a small append", FACT, run -> run.machine().flushP50Ms()),
          new Figure("flush_p99_ms", "", FACT, run -> run.machine().flushP99Ms()),
          new Figure(
              "flushed_mib_per_s",
              "by one writer",
              FACT,
              run -> run.machine().flushedBytesPerS() / MIB),
          new Figure(
              "round_trip_p50_ms",
              "over TCP on loopback",
              FACT,
              run -> run.machine().roundTripP50Ms()),
          new Figure("round_trip_p99_ms", "", FACT, run -> run.machine().roundTripP99Ms()),
          new Figure("clock_error_ms", "between generators", FACT, RunResult::clockErrorMs));

  private Figures() {}

  private static Figure score(String name, String meaning, Function<Scores, @Nullable Number> of) {
    return new Figure(name, meaning, LEAST_WINS, run -> of.apply(run.scores()));
  }

  private static Figure servers(String name, String meaning, ToDoubleFunction<Fleet.Usage> of) {
    return new Figure(
        name,
        meaning,
        LEAST_WINS,
        run -> run.cost().servers() == null ? null : of.applyAsDouble(run.cost().servers()));
  }

  private static Figure forcedSplits(String meaning, ToDoubleFunction<RunResult.Splits> of) {
    return new Figure(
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
