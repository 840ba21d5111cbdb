package dev.keel.lab.cli;

import dev.keel.lab.benchmark.soak.Soak;
import dev.keel.lab.benchmark.workload.Workload;
import dev.keel.lab.benchmark.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "soak",
    description =
        "Run a workload's traffic with retention on, and print each broker's memory and disk use as it goes. It applies no faults.",
    footer = "%nExample:%n  keel-lab soak workloads/soak.json")
final class SoakCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A workload, as workloads/README.md describes.")
  Path file;

  @Option(
      names = "--retention",
      paramLabel = "SECONDS",
      description = "Of every topic. 30 by default.")
  int retentionSeconds = 30;

  @Option(
      names = "--time-factor",
      paramLabel = "X",
      description = "Multiplies the length of every phase.")
  double timeFactor = 1;

  @Option(names = "--dir", paramLabel = "DIR", description = "On the disk that brokers should use.")
  Path directory = Workspace.temporary();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = WorkloadFile.parse(Files.readString(file));
    List<String> errors =
        Soak.run(
            SystemsUnderTest.keel(null),
            workload.varied(workload.seed(), 1, timeFactor),
            Duration.ofSeconds(retentionSeconds),
            Workspace.within(directory),
            System.out::println);
    errors.forEach(System.err::println);
    return errors.isEmpty() ? 0 : 1;
  }
}
