package dev.keel.lab.cli;

import dev.keel.lab.benchmark.flood.FloodKind;
import dev.keel.lab.benchmark.flood.FloodRun;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "flood",
    description =
        "Flood every listener of three brokers on loopback with hostile connections. Exits 1 if a broker stops, a well-behaved client's call fails, or its p99 more than doubles.")
final class FloodCommand implements Callable<Integer> {
  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Of the warm-up, of the usual load, and of the flood. Default: 20.")
  int seconds = 20;

  @Option(
      names = "--kinds",
      paramLabel = "KIND",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}. Default: all.")
  List<FloodKind> kinds = List.of(FloodKind.values());

  // Floods the handshakes and token checks too, which is no gain to measure. Off, like a broker's
  // TLS. Turn it on after a change to a listener (journal/hostile-clients.md).
  @Option(names = "--secure", description = "With TLS and access tokens.")
  boolean secure;

  @Option(names = "--dir", paramLabel = "DIR", description = "On the disk that brokers should use.")
  Path directory = Workspace.temporary();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> misses =
        new FloodRun(
                Path.of(System.getProperty("keel.home", ".")),
                Workspace.within(directory),
                Duration.ofSeconds(seconds),
                kinds,
                secure)
            .run(System.out::println);
    misses.forEach(System.err::println);
    return misses.isEmpty() ? 0 : 1;
  }
}
