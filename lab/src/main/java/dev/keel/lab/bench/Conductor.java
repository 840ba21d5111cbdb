package dev.keel.lab.bench;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.bench.crew.Crew;
import dev.keel.lab.bench.crew.Script;
import dev.keel.lab.bench.fleet.FaultRunner;
import dev.keel.lab.bench.fleet.Fleet;
import dev.keel.lab.bench.generator.Counts;
import dev.keel.lab.bench.judge.Judge;
import dev.keel.lab.bench.judge.Scores;
import dev.keel.lab.bench.machine.MachineLimits;
import dev.keel.lab.bench.result.RunResult;
import dev.keel.lab.bench.system.Contender;
import dev.keel.lab.bench.system.Operator;
import dev.keel.lab.workload.Cast;
import dev.keel.lab.workload.Fault;
import dev.keel.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes one run from fresh brokers to a result. */
public final class Conductor {
  private static final Duration SETUP_LIMIT = Duration.ofMinutes(10);

  /** Long enough for every member to finish the poll that it is in. */
  private static final Duration NOTICE = Duration.ofSeconds(2);

  private static final double LEAST_SHARE_OF_SPLITS = 0.95;

  /** What was seen while the run went on, as opposed to what the traces hold. */
  private record Performance(
      double setupS,
      double clientCpuS,
      Fleet.@Nullable Usage servers,
      RunResult.Splits splits,
      List<RunResult.FaultResult> faults,
      List<Path> traces,
      long clockErrorNanos) {}

  private final String name;
  private final Script script;
  private final Contender contender;
  private final Venue venue;
  private final Consumer<String> progress;
  private final Workload workload;
  private final Cast cast;
  private final List<String> errors = new ArrayList<>();

  /** {@code name} is the workload's, and {@code progress} takes lines for a person to read. */
  public Conductor(
      String name, Script script, Contender contender, Venue venue, Consumer<String> progress) {
    this.name = name;
    this.script = script;
    this.contender = contender;
    this.venue = venue;
    this.progress = progress;
    this.workload = script.workload();
    this.cast = Cast.of(workload);
  }

  public RunResult run() throws IOException, InterruptedException {
    if (!venue.brokers().isEmpty() && !workload.faults().isEmpty()) {
      throw new IllegalArgumentException(
          "Faults can be applied only to brokers that the run starts itself: use a workload without any.");
    }
    MachineLimits machine = MachineLimits.measure(venue.data());
    Performance performance = perform();
    progress.accept("Judging.");
    try {
      return score(
          performance,
          Judge.judge(cast, performance.traces(), performance.clockErrorNanos(), venue.scratch()),
          machine);
    } finally {
      for (Path trace : performance.traces()) {
        Files.delete(trace);
      }
    }
  }

  private Performance perform() throws IOException, InterruptedException {
    long began = System.nanoTime();
    try (Fleet fleet =
            venue.brokers().isEmpty()
                ? Fleet.start(contender, workload, venue.data().resolve("brokers"))
                : null;
        Crew crew = new Crew(venue.crewFor(contender, cast))) {
      List<String> brokers = fleet == null ? venue.brokers() : fleet.addresses();
      try (Operator operator = contender.operate(brokers)) {
        setUp(operator, crew, brokers);
        long zero = crew.begin(NOTICE);
        Watch watch = new Watch(crew, cast, zero, progress);
        try (FaultRunner faults =
            fleet == null
                ? null
                : new FaultRunner(fleet, operator, cast, zero, watch::recordsSent)) {
          ForcedSplits splits = new ForcedSplits(cast, operator, zero);
          Counts before = watch.until(workload.scored().fromNanos());
          Fleet.Usage usedBefore = fleet == null ? null : fleet.usage();
          Counts after = watch.until(workload.scored().toNanos());
          Fleet.Usage used = fleet == null ? null : fleet.usage().since(requireNonNull(usedBefore));
          watch.drain();
          crew.endDrain();
          List<RunResult.FaultResult> applied =
              faults == null
                  ? List.of()
                  : faults.finish().stream().map(fault -> describe(fault, watch)).toList();
          progress.accept("Auditing.");
          errors.addAll(crew.audit().problems());
          errors.addAll(fleet == null ? List.of() : fleet.unexpectedExits());
          return new Performance(
              (zero - began) / 1e9,
              (after.cpuNanos() - before.cpuNanos()) / 1e9,
              used,
              splits.finish(),
              applied,
              crew.collectTraces(venue.scratch()),
              crew.clockErrorNanos());
        }
      }
    }
  }

  private void setUp(Operator operator, Crew crew, List<String> brokers)
      throws IOException, InterruptedException {
    progress.accept("Waiting for " + brokers.size() + " brokers.");
    operator.awaitCluster();
    progress.accept("Creating " + cast.topics().size() + " topics.");
    operator.createTopics(cast.topics());
    crew.setUp(script, brokers, venue.data());
    long deadline = System.nanoTime() + SETUP_LIMIT.toNanos();
    // A group can look settled just before a member that has joined it is heard of, so it must stay
    // so.
    for (int settledLooks = 0; settledLooks < 2; Thread.sleep(1000)) {
      Counts counts = crew.counts();
      if (!counts.problems().isEmpty() || deadline - System.nanoTime() < 0) {
        throw new IllegalStateException(
            "Setup failed with "
                + counts.unassigned()
                + " members unassigned. "
                + String.join(" ", counts.problems()));
      }
      progress.accept("Waiting for " + counts.unassigned() + " members to be assigned.");
      settledLooks = counts.unassigned() == 0 ? settledLooks + 1 : 0;
    }
  }

  private RunResult.FaultResult describe(FaultRunner.Applied applied, Watch watch) {
    Fault fault = applied.fault();
    if (!applied.applied()) {
      errors.add("The fault at " + fault.atS() + " s was not applied. " + applied.note());
    }
    boolean needsRepair =
        fault.kind() == Fault.Kind.WIPE || (fault.kind() == Fault.Kind.KILL && fault.forS() == 0);
    return new RunResult.FaultResult(
        fault,
        applied.applied(),
        applied.brokers(),
        watch.extraRequestsIn(fault.window()).sum(),
        watch.extraRequestsIn(fault.window()).max().orElse(0),
        applied.groupsMoved(),
        needsRepair ? applied.repairSeconds().orElse(Double.POSITIVE_INFINITY) : null);
  }

  private RunResult score(Performance seen, Scores scores, MachineLimits machine) {
    RunResult.Splits splits = seen.splits();
    if (!scores.correct()) {
      errors.add(
          scores.violationCount()
              + " violations, and "
              + scores.undelivered()
              + " pairs undelivered.");
    }
    if (!splits.skipped() && splits.completed() < LEAST_SHARE_OF_SPLITS * splits.asked()) {
      errors.add(
          "Only " + splits.completed() + " of " + splits.asked() + " forced splits completed.");
    }
    double scoredS = (workload.scored().toNanos() - workload.scored().fromNanos()) / 1e9;
    Fleet.Usage servers = seen.servers();
    var cost =
        new RunResult.Cost(
            servers == null ? null : scores.acknowledgedEvents() / servers.cpuSeconds(),
            scores.deliveries() / scoredS,
            seen.clientCpuS(),
            servers);
    List<Double> phaseEnds =
        IntStream.range(0, workload.phases().size())
            .mapToObj(phase -> workload.spanOfPhase(phase).toNanos() / 1e9)
            .toList();
    return new RunResult(
        script.system(),
        name,
        script.seed(),
        Double.parseDouble(script.rateFactor()),
        Double.parseDouble(script.timeFactor()),
        errors,
        scores.shortfalls(workload),
        scores,
        splits,
        seen.faults(),
        cost,
        seen.setupS(),
        seen.clockErrorNanos() / 1e6,
        phaseEnds,
        contender.settings(),
        machine,
        null);
  }
}
