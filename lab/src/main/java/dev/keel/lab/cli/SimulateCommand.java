package dev.keel.lab.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keel.lab.checker.file.HistoryFile;
import dev.keel.lab.cluster.simulation.SeedReplay;
import dev.keel.lab.cluster.simulation.SeedRunner;
import dev.keel.lab.cluster.simulation.Simulation;
import dev.keel.lab.cluster.simulation.SimulationReport;
import dev.keel.protocol.Mark;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.helpers.NOP_FallbackServiceProvider;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "simulate",
    description = "Run whole clusters, each on one thread from a seed, under random faults.",
    footer =
        "%nExamples:%n  keel-lab simulate --seed 1 --runs 1000%n  keel-lab simulate --seed 417 --timeline")
final class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_LINES = 20;

  @Option(names = "--seed", paramLabel = "N", required = true, description = "The first seed.")
  long seed;

  @Option(names = "--runs", paramLabel = "K", description = "How many seeds, in a row. Default: 1.")
  long runs = 1;

  @Option(
      names = "--min-brokers",
      paramLabel = "B",
      description = "Give every cluster from B to twice B brokers. Default: 3 to 30, mostly few.")
  int minBrokers = Simulation.FEWEST_BROKERS;

  @Option(names = "--threads", paramLabel = "T", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  // For scripts; off, since people read text. It has no measured gain, and no journal entry.
  @Option(names = "--json", description = "Print the result as one JSON object.")
  boolean json;

  // This and --frames show why a seed fails, which is no gain to measure. Off, since they print a
  // great deal. Turn them on to replay one seed (journal/simulator.md).
  @Option(names = "--timeline", description = "Show one run's faults and its brokers' logs.")
  boolean timeline;

  @Option(names = "--frames", description = "Show the timeline with every message in it.")
  boolean frames;

  @Option(names = "--history", paramLabel = "FILE", description = "Save one run's history.")
  @Nullable Path history;

  @Override
  public Integer call() throws IOException {
    boolean replays = timeline || frames || history != null;
    if (runs < 1 || threads < 1 || (replays && runs > 1)) {
      throw new IllegalArgumentException(
          "Give at least one run and one thread, and only one run for a timeline or a history.");
    }
    if (minBrokers < Simulation.FEWEST_BROKERS) {
      throw new IllegalArgumentException("A cluster has three brokers or more.");
    }
    setUpLogs(replays);
    SimulationReport report =
        replays
            ? replay()
            : new SeedRunner(LongStream.range(seed, seed + runs), minBrokers, this::tell)
                .run(threads);
    System.out.println(json ? toJson(report) : toText(report));
    return report.breaches().isEmpty() ? 0 : 1;
  }

  private SimulationReport replay() throws IOException {
    PrintStream stderr = System.err;
    SeedReplay replay =
        new SeedReplay(
            seed,
            minBrokers,
            timeline || frames ? stderr : new PrintStream(OutputStream.nullOutputStream()));
    System.setErr(replay.logs());
    if (frames) {
      replay.showFrames();
    }
    SimulationReport report = replay.simulation().run();
    System.setErr(stderr);
    for (SimulationReport.Breach breach : report.breaches()) {
      stderr.println(breach.evidence());
      Optional.ofNullable(breach.thrown()).ifPresent(thrown -> thrown.printStackTrace(stderr));
    }
    if (history != null) {
      HistoryFile.write(replay.simulation().history(), history);
    }
    return report;
  }

  private void tell(SimulationReport one, SimulationReport total) {
    one.breaches().stream().findFirst().ifPresent(System.err::println);
    if (total.runs() % Math.max(100, runs / PROGRESS_LINES) == 0) {
      System.err.println(summary(total));
    }
  }

  /** Only a replay has logs, and the real time of day would confuse them. */
  private static void setUpLogs(boolean wanted) {
    if (wanted) {
      System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "info");
      System.setProperty("org.slf4j.simpleLogger.log.dev.keel.broker", "info");
      System.setProperty("org.slf4j.simpleLogger.showDateTime", "false");
    } else {
      System.setProperty("slf4j.provider", NOP_FallbackServiceProvider.class.getName());
      System.setProperty("slf4j.internal.verbosity", "WARN");
    }
  }

  private static String summary(SimulationReport report) {
    return "%d runs, %d simulated seconds, %d starts without a proof, %d violations, trace %016x"
        .formatted(
            report.runs(),
            report.simulated().toSeconds(),
            report.startsWithoutProof(),
            report.breaches().size(),
            report.traceHash());
  }

  private static String toText(SimulationReport report) {
    StringBuilder text = new StringBuilder();
    report.counts().forEach((name, count) -> text.append("%-45s %12d%n".formatted(name, count)));
    report.unreachedMarks().forEach(mark -> text.append("No run reached %s%n".formatted(mark)));
    return text + summary(report);
  }

  private static String toJson(SimulationReport report) {
    ObjectNode top = JsonNodeFactory.instance.objectNode();
    top.put("runs", report.runs());
    top.put("violations", report.breaches().size());
    top.put("simulated_s", report.simulated().toSeconds());
    top.put("starts_without_proof", report.startsWithoutProof());
    top.put("trace_hash", "%016x".formatted(report.traceHash()));
    report.breaches().stream()
        .map(SimulationReport.Breach::seed)
        .distinct()
        .forEach(top.putArray("failed_seeds")::add);
    report.unreachedMarks().stream().map(Mark::name).forEach(top.putArray("unreached_marks")::add);
    report
        .counts()
        .forEach(
            (name, count) -> {
              int dot = name.indexOf('.');
              top.withObjectProperty(name.substring(0, dot)).put(name.substring(dot + 1), count);
            });
    return top.toString();
  }
}
