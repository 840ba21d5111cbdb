package dev.keel.lab.benchmark.result;

import dev.keel.lab.benchmark.analysis.Scores;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.machine.MachineLimits;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A result for a person at a terminal. No speed is shown for a run that is not correct. */
public final class ResultTable {
  private final StringBuilder text = new StringBuilder();

  private ResultTable() {}

  public static String print(RunResult result) {
    ResultTable table = new ResultTable();
    table.verdict(result);
    if (result.correct()) {
      table.waits(result.scores());
      table.faults(result);
      table.cost(result);
    }
    table.machine(result.machine());
    return table.text.toString();
  }

  private void verdict(RunResult result) {
    text.append(
        "%s on %s, seed %d, at %.3g times the rate%n"
            .formatted(result.workload(), result.system(), result.seed(), result.rateFactor()));
    row("correct", result.correct() ? "yes" : "NO");
    result.errors().forEach(error -> row("", "%s", error));
    for (Scores.Violations breach : result.scores().violations()) {
      row("violations", "%d %s", breach.count(), breach.kind());
      breach.examples().forEach(example -> row("", "%s", example));
    }
    row("meets_target", result.meetsTarget() ? "yes" : "no");
    if (result.correct()) {
      result.shortfalls().forEach(shortfall -> row("", "%s", shortfall));
      row("capacity_events_per_s", "%s", result.capacityEventsPerS());
    }
  }

  private void waits(Scores scores) {
    row(
        "stall_max_ms",
        "%s (deliveries %s, commits %s)",
        scores.stallMaxMs(),
        scores.pairStallMaxMs(),
        scores.commitStallMaxMs());
    row(
        "steady_p99_ms",
        "%s (p50 %s, p99.9 %s)",
        scores.steadyP99Ms(),
        scores.steadyP50Ms(),
        scores.steadyP999Ms());
    row("worst_second_p99_ms", "%s", scores.worstSecondP99Ms());
    row("starved", "%d", scores.starved());
    scores.worstTopics().stream()
        .filter(topic -> topic.starved() > 0)
        .forEach(
            topic ->
                row(
                    "",
                    "topic of rank %d: %d of %d pairs were slow",
                    topic.rank(),
                    topic.slowPairs(),
                    topic.steadyPairs()));
    row("ack_p99_ms", "%s", scores.ackP99Ms());
    row("commit_p99_ms", "%s", scores.commitP99Ms());
    Scores.Handovers handovers = scores.handoverMaxMs();
    row(
        "handover_max_ms",
        "leave %s, crash %s, freeze %s",
        handovers.leave(),
        handovers.crash(),
        handovers.freeze());
    row("catch_up_s", "%s", scores.catchUpS());
    if (scores.catchUpS() != null) {
      row(
          "catch_up_p99_ms",
          "%s, while late groups read %d old events",
          scores.catchUpP99Ms(),
          scores.catchUpPairs());
    }
    row("redelivered", "%d", scores.redelivered());
  }

  private void faults(RunResult result) {
    for (RunResult.FaultResult each : result.faults()) {
      row(
          "extra_requests",
          "%d for the fault at %s s; %d in the peak second; %d groups moved",
          each.extraRequests(),
          each.fault().atS(),
          each.peakExtraRequestsPerS(),
          each.groupsMoved());
    }
    result
        .scores()
        .settleS()
        .forEach(edge -> row("settle_s", "%s after %s s", edge.seconds(), edge.atS()));
    Double repairS = result.repairS();
    row("repair_s", "%s", repairS != null && repairS.isInfinite() ? "not reached" : repairS);
    result.faults().stream()
        .filter(fault -> fault.repairS() != null)
        .forEach(
            fault ->
                row(
                    "",
                    "%d MiB were lost at %s s",
                    fault.storedBytes() >> 20,
                    fault.fault().atS()));
    RunResult.Splits splits = result.splits();
    row(
        "splits",
        "%d asked for, %s, %d of its own",
        splits.asked(),
        splits.skipped() ? "all skipped" : splits.completed() + " completed",
        splits.own());
  }

  private void cost(RunResult result) {
    RunResult.Cost cost = result.cost();
    if (cost.coldBytes() != null) {
      row("cold_bytes", "%d MiB", cost.coldBytes() >> 20);
    }
    row(
        "events_per_core_s",
        "%s (%s deliveries a second; clients took %s s of CPU)",
        cost.eventsPerCoreS(),
        cost.deliveriesPerS(),
        cost.clientCpuS());
    ServerFleet.Usage servers = cost.servers();
    if (servers != null) {
      row(
          "servers",
          "%s s of CPU, %d MiB at most in one, %d MiB written, %d connections",
          servers.cpuSeconds(),
          servers.peakResidentBytes() >> 20,
          servers.bytesWritten() >> 20,
          servers.openConnections());
    }
    row(
        "send_lag_p99_ms",
        result.limitedByGenerator() ? "%s: LIMITED BY THE GENERATOR" : "%s",
        result.scores().sendLagP99Ms());
    row("setup_s", "%s", result.setupS());
  }

  private void machine(MachineLimits machine) {
    row(
        "machine",
        "%d cores; a flush takes %s ms, %s MB/s are flushed, and a round trip takes %s us",
        machine.cores(),
        machine.flushP50Ms(),
        machine.flushedBytesPerS() / 1e6,
        machine.roundTripP50Ms() * 1000);
  }

  /** A row none of whose figures applies is left out. */
  private void row(String name, String format, @Nullable Object... figures) {
    if (figures.length == 0 || Arrays.stream(figures).anyMatch(Objects::nonNull)) {
      Object[] shown = Arrays.stream(figures).map(ResultTable::show).toArray();
      text.append("  %-22s %s%n".formatted(name, format.formatted(shown)));
    }
  }

  private static Object show(@Nullable Object figure) {
    return switch (figure) {
      case null -> "-";
      case Double number -> String.format(Locale.ROOT, number < 100 ? "%.1f" : "%,.0f", number);
      default -> figure;
    };
  }
}
