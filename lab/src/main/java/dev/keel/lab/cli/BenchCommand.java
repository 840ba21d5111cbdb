package dev.keel.lab.cli;

import dev.keel.lab.benchmark.BenchmarkRun;
import dev.keel.lab.benchmark.CapacitySearch;
import dev.keel.lab.benchmark.Deployment;
import dev.keel.lab.benchmark.control.RunSpec;
import dev.keel.lab.benchmark.result.ResultJson;
import dev.keel.lab.benchmark.result.ResultTable;
import dev.keel.lab.benchmark.result.RunResult;
import dev.keel.lab.benchmark.workload.Phase;
import dev.keel.lab.benchmark.workload.WorkloadFile;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    description =
        "Start a cluster, run a workload on it, and check every event. Exits 1 if the run is not correct.",
    footer = "%nExample:%n  keel-lab bench workloads/smoke.json --system kafka --json")
final class BenchCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A workload, as workloads/README.md describes.")
  Path file;

  @Option(
      names = "--system",
      paramLabel = "NAME",
      description = "keel (the default), keel-tls, kafka or kafka-flush.")
  String system = "keel";

  @Option(names = "--seed", paramLabel = "N", description = "In place of the file's.")
  @Nullable Long seed;

  @Option(
      names = "--rate-factor",
      paramLabel = "X",
      description = "Multiplies every rate. A capacity search starts here.")
  double rateFactor = 1;

  @Option(
      names = "--time-factor",
      paramLabel = "X",
      description =
          "Multiplies the length of every phase, and the time at which each fault starts.")
  double timeFactor = 1;

  // Finds the limit, where a plain run tries one rate. Off, since it takes many runs. Turn it on to
  // size or compare systems (journal/the-baseline.md). It has no gain to measure.
  @Option(names = "--capacity", description = "Search for the highest rate that meets the target.")
  boolean capacity;

  // For scripts; off, since people read text. It has no measured gain, and no journal entry.
  @Option(names = "--json", description = "Print one JSON object in place of the table.")
  boolean json;

  @Mixin HtmlOption html = new HtmlOption();

  @Option(
      names = "--server",
      paramLabel = "ADDRS",
      split = ",",
      description =
          "All the brokers of a cluster that is running already, and has not had this file and seed.")
  List<String> servers = new ArrayList<>();

  @Option(
      names = "--generators",
      paramLabel = "N",
      description = "How many generator processes. By default, as many as are needed.")
  int generators;

  @Option(
      names = "--listen",
      paramLabel = "ADDR",
      description = "Start no generators: wait here for 'keel-lab generate' from any hosts.")
  @Nullable String listen;

  @Option(names = "--dir", paramLabel = "DIR", description = "On the disk that brokers should use.")
  Path directory = Workspace.temporary();

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "Where to keep traces. By default, in memory if there is room.")
  Path scratch = Workspace.forTraces();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path data = Workspace.within(directory);
    RunSpec runSpec = runSpec(data.resolve("certs"));
    Deployment deployment =
        new Deployment(
            servers,
            generators,
            listen == null ? null : Address.parse(listen),
            data,
            Workspace.within(scratch));
    RunResult result = capacity ? searchCapacity(runSpec, deployment) : run(runSpec, deployment);
    System.out.println(json ? ResultJson.print(result) : ResultTable.print(result).stripTrailing());
    html.write(List.of(result));
    return result.correct() ? 0 : 1;
  }

  private RunSpec runSpec(Path certificates) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException("There is no workload file at " + file + ".");
    }
    if (!(rateFactor > 0 && timeFactor > 0)
        || (listen != null && generators < 1)
        || (capacity && (listen != null || !servers.isEmpty()))) {
      throw new IllegalArgumentException(
          "Factors must be above 0; --listen needs --generators; and --capacity needs brokers and generators of its own.");
    }
    if (system.equals("keel-tls") && (listen != null || !servers.isEmpty())) {
      throw new IllegalArgumentException("keel-tls needs brokers and generators of its own.");
    }
    String text = Files.readString(file);
    long ownSeed = WorkloadFile.parse(text).seed();
    return new RunSpec(
        system,
        text,
        seed == null ? ownSeed : seed,
        Double.toString(rateFactor),
        Double.toString(timeFactor),
        certificates.toString());
  }

  private RunResult run(RunSpec runSpec, Deployment deployment)
      throws IOException, InterruptedException {
    String name = file.getFileName().toString().replaceFirst("\\.json$", "");
    return new BenchmarkRun(
            name, runSpec, SystemsUnderTest.of(runSpec), deployment, System.err::println)
        .run();
  }

  /**
   * Gives the fastest run that met the target. But overload excuses no breach, so one ends the
   * search.
   */
  private RunResult searchCapacity(RunSpec runSpec, Deployment deployment)
      throws IOException, InterruptedException {
    List<RunResult> runs = new ArrayList<>();
    double factor =
        CapacitySearch.search(
            rateFactor,
            trial -> {
              if (runs.isEmpty() || runs.getLast().scores().violations().isEmpty()) {
                runs.add(run(runSpec.atRate(trial), deployment));
                System.err.println(ResultTable.print(runs.getLast()));
              }
              return runs.getLast().meetsTarget();
            });
    if (!runs.getLast().scores().violations().isEmpty()) {
      return runs.getLast().withCapacity(0);
    }
    double peakRate =
        WorkloadFile.parse(runSpec.file()).phases().stream()
            .mapToDouble(Phase::rate)
            .max()
            .orElseThrow();
    return runs.stream()
        .filter(RunResult::meetsTarget)
        .reduce((earlier, faster) -> faster)
        .orElse(runs.getLast())
        .withCapacity(factor * peakRate);
  }
}
