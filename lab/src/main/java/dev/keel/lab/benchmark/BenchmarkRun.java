package dev.keel.lab.benchmark;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.benchmark.analysis.RunAnalyzer;
import dev.keel.lab.benchmark.analysis.Scores;
import dev.keel.lab.benchmark.control.GeneratorPool;
import dev.keel.lab.benchmark.control.RunSpec;
import dev.keel.lab.benchmark.fleet.FaultRunner;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.generator.GeneratorCounts;
import dev.keel.lab.benchmark.machine.MachineLimits;
import dev.keel.lab.benchmark.result.RunResult;
import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import dev.keel.lab.benchmark.workload.Phase;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.ScheduledFault;
import dev.keel.lab.benchmark.workload.TimeSpan;
import dev.keel.lab.benchmark.workload.Workload;
import dev.keel.lab.fault.FaultKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Controls one benchmark run: starts brokers and generators, runs the phases, and scores the
 * traces.
 */
public final class BenchmarkRun {
  private static final Duration SETUP_LIMIT = Duration.ofMinutes(10);

  /** Long enough for every member to finish the poll that it is in. */
  private static final Duration NOTICE = Duration.ofSeconds(2);

  /** Time to drop the files from the page cache before a cold phase. */
  private static final long COLD_LEAD_NANOS = TimeSpan.nanos(1);

  private static final double LEAST_SHARE_OF_SPLITS = 0.95;

  /** What was seen while the run went on, as opposed to what the traces hold. */
  private record RunOutcome(
      double setupS,
      double clientCpuS,
      ServerFleet.@Nullable Usage servers,
      @Nullable Long coldBytes,
      RunResult.Splits splits,
      List<RunResult.FaultResult> faults,
      List<Path> traces,
      long clockErrorNanos) {}

  private final String name;
  private final RunSpec runSpec;
  private final SystemUnderTest systemUnderTest;
  private final Deployment deployment;
  private final Consumer<String> progress;
  private final Workload workload;
  private final Population population;
  private final List<String> errors = new ArrayList<>();

  /** {@code name} is the workload's, and {@code progress} takes lines for a person to read. */
  public BenchmarkRun(
      String name,
      RunSpec runSpec,
      SystemUnderTest systemUnderTest,
      Deployment deployment,
      Consumer<String> progress) {
    this.name = name;
    this.runSpec = runSpec;
    this.systemUnderTest = systemUnderTest;
    this.deployment = deployment;
    this.progress = progress;
    this.workload = runSpec.workload();
    this.population = Population.of(workload);
  }

  public RunResult run() throws IOException, InterruptedException {
    if (!deployment.brokers().isEmpty() && !workload.faults().isEmpty()) {
      throw new IllegalArgumentException(
          "Faults can be applied only to brokers that the run starts itself: use a workload without any.");
    }
    if (!deployment.brokers().isEmpty() && workload.phases().stream().anyMatch(Phase::cold)) {
      throw new IllegalArgumentException(
          "Only brokers that the run starts itself can have a cold phase.");
    }
    MachineLimits machine = MachineLimits.measure(deployment.data());
    RunOutcome performance = perform();
    progress.accept("Judging.");
    try {
      return score(
          performance,
          RunAnalyzer.judge(
              population,
              performance.traces(),
              performance.clockErrorNanos(),
              deployment.scratch()),
          machine);
    } finally {
      for (Path trace : performance.traces()) {
        Files.delete(trace);
      }
    }
  }

  private RunOutcome perform() throws IOException, InterruptedException {
    long began = System.nanoTime();
    try (ServerFleet fleet =
            deployment.brokers().isEmpty()
                ? ServerFleet.start(systemUnderTest, workload, deployment.data().resolve("brokers"))
                : null;
        GeneratorPool generatorPool =
            new GeneratorPool(deployment.generatorSourceFor(systemUnderTest, population))) {
      List<String> brokers = fleet == null ? deployment.brokers() : fleet.addresses();
      try (SystemOperator operator = systemUnderTest.operate(brokers)) {
        setUp(operator, generatorPool, brokers);
        long zero = generatorPool.begin(NOTICE);
        ProgressMonitor progressMonitor =
            new ProgressMonitor(generatorPool, population, zero, progress);
        try (FaultRunner faults =
            fleet == null
                ? null
                : new FaultRunner(
                    fleet, operator, population, zero, progressMonitor::recordsSent)) {
          ForcedSplits splits = new ForcedSplits(population, operator, zero);
          GeneratorCounts before = progressMonitor.until(workload.scored().fromNanos());
          ServerFleet.Usage usedBefore = fleet == null ? null : fleet.usage();
          Long coldBytes = fleet == null ? null : beginColdPhases(fleet, progressMonitor);
          GeneratorCounts after = progressMonitor.until(workload.scored().toNanos());
          ServerFleet.Usage used =
              fleet == null ? null : fleet.usage().since(requireNonNull(usedBefore));
          progressMonitor.drain();
          generatorPool.endDrain();
          List<RunResult.FaultResult> applied =
              faults == null
                  ? List.of()
                  : faults.finish().stream()
                      .map(fault -> describe(fault, progressMonitor))
                      .toList();
          if (fleet != null && !workload.faults().isEmpty()) {
            progress.accept(fleet.startsWithoutProof() + " starts had no continuity proof.");
          }
          progress.accept("Auditing.");
          errors.addAll(generatorPool.audit().problems());
          errors.addAll(fleet == null ? List.of() : fleet.unexpectedExits());
          return new RunOutcome(
              (zero - began) / 1e9,
              (after.cpuNanos() - before.cpuNanos()) / 1e9,
              used,
              coldBytes,
              splits.finish(),
              applied,
              generatorPool.collectTraces(deployment.scratch()),
              generatorPool.clockErrorNanos());
        }
      }
    }
  }

  /** Returns what the servers stored before the last cold phase, if there is one. */
  private @Nullable Long beginColdPhases(ServerFleet fleet, ProgressMonitor progressMonitor)
      throws IOException, InterruptedException {
    Long storedBytes = null;
    for (int phase = 1; phase < workload.phases().size(); phase++) {
      if (workload.phases().get(phase).cold()) {
        var unused =
            progressMonitor.until(workload.spanOfPhase(phase).fromNanos() - COLD_LEAD_NANOS);
        storedBytes = fleet.dropFromPageCache();
      }
    }
    return storedBytes;
  }

  private void setUp(SystemOperator operator, GeneratorPool generatorPool, List<String> brokers)
      throws IOException, InterruptedException {
    progress.accept("Waiting for " + brokers.size() + " brokers.");
    operator.awaitCluster();
    progress.accept("Creating " + population.topics().size() + " topics.");
    operator.createTopics(population.topics());
    generatorPool.setUp(runSpec, brokers, deployment.data());
    long deadline = System.nanoTime() + SETUP_LIMIT.toNanos();
    // A group can look settled just before a member that has joined it is heard of, so it must stay
    // so.
    for (int settledLooks = 0; settledLooks < 2; Thread.sleep(1000)) {
      GeneratorCounts counts = generatorPool.counts();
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

  private RunResult.FaultResult describe(
      FaultRunner.Applied applied, ProgressMonitor progressMonitor) {
    ScheduledFault fault = applied.fault();
    if (!applied.applied()) {
      errors.add("The fault at " + fault.atS() + " s was not applied. " + applied.note());
    }
    boolean needsRepair =
        fault.kind() == FaultKind.WIPE || (fault.kind() == FaultKind.KILL && fault.forS() == 0);
    return new RunResult.FaultResult(
        fault,
        applied.applied(),
        applied.brokers(),
        progressMonitor.extraRequestsIn(fault.window()).sum(),
        progressMonitor.extraRequestsIn(fault.window()).max().orElse(0),
        applied.groupsMoved(),
        applied.storedBytes(),
        needsRepair ? applied.repairSeconds().orElse(Double.POSITIVE_INFINITY) : null);
  }

  private RunResult score(RunOutcome seen, Scores scores, MachineLimits machine) {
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
    ServerFleet.Usage servers = seen.servers();
    var cost =
        new RunResult.Cost(
            servers == null ? null : scores.acknowledgedEvents() / servers.cpuSeconds(),
            scores.deliveries() / scoredS,
            seen.clientCpuS(),
            servers,
            seen.coldBytes());
    List<Double> phaseEnds =
        IntStream.range(0, workload.phases().size())
            .mapToObj(phase -> workload.spanOfPhase(phase).toNanos() / 1e9)
            .toList();
    return new RunResult(
        runSpec.system(),
        name,
        runSpec.seed(),
        Double.parseDouble(runSpec.rateFactor()),
        Double.parseDouble(runSpec.timeFactor()),
        errors,
        scores.shortfalls(workload),
        scores,
        splits,
        seen.faults(),
        cost,
        seen.setupS(),
        seen.clockErrorNanos() / 1e6,
        phaseEnds,
        systemUnderTest.settings(),
        machine,
        null);
  }
}
