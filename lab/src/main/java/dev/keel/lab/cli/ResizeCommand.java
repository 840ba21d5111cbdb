package dev.keel.lab.cli;

import dev.keel.lab.benchmark.control.RunSpec;
import dev.keel.lab.benchmark.resize.ResizeRun;
import dev.keel.lab.benchmark.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "resize",
    description =
        "Run a workload while its cluster doubles, restarts a broker, doubles its vnodes and shrinks again. Exits 1 after a breach, a stall of over 2 s, or if two minutes after growing a broker has over 1.5 times the mean traffic or groups.",
    footer = "%nExample:%n  keel-lab resize workloads/resize.json")
final class ResizeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description = "A workload with no faults, of about four minutes.")
  Path file;

  @Option(names = "--seed", paramLabel = "N", description = "In place of the file's.")
  @Nullable Long seed;

  @Option(names = "--dir", paramLabel = "DIR", description = "On the disk that brokers should use.")
  Path directory = Workspace.temporary();

  @Override
  public Integer call() throws IOException, InterruptedException {
    String text = Files.readString(file);
    var spec =
        new RunSpec(
            "keel", text, seed == null ? WorkloadFile.parse(text).seed() : seed, "1", "1", "");
    List<String> misses =
        new ResizeRun(
                file.getFileName().toString().replaceFirst("\\.json$", ""),
                spec,
                SystemsUnderTest.keel(null),
                Workspace.within(directory),
                Workspace.within(Workspace.forTraces()))
            .run(System.out::println);
    misses.forEach(System.err::println);
    return misses.isEmpty() ? 0 : 1;
  }
}
