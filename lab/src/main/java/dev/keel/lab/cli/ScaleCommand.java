package dev.keel.lab.cli;

import dev.keel.lab.cluster.scale.Disturbance;
import dev.keel.lab.cluster.scale.ScaleRun;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "scale",
    description =
        "Simulate a large cluster in which packets cost CPU time, disturb it, and print each second as CSV. It exits 1 unless every record was delivered once, in order.",
    footer = "%nExample:%n  keel-lab scale --brokers 400 --disturbance PAUSE",
    showDefaultValues = true)
final class ScaleCommand implements Callable<Integer> {
  @Option(names = "--seed", paramLabel = "N", description = "Decides every random choice.")
  long seed = 1;

  @Option(names = "--brokers", paramLabel = "N", description = "Each has one core and one vnode.")
  int brokers = 400;

  @Option(
      names = "--topics",
      paramLabel = "N",
      description = "For each broker. A topic has two producers and three groups.")
  int topics = 10;

  @Option(
      names = "--per-client",
      paramLabel = "N",
      description = "Producers, or members, that share a client.")
  int perClient = 1;

  @Option(names = "--rate", paramLabel = "N", description = "Records a second in each topic.")
  double rate = 7.5;

  @Option(names = "--padding", paramLabel = "BYTES", description = "Added to each record.")
  int padding;

  @Option(
      names = "--disk-speed",
      paramLabel = "BYTES",
      description = "The most that a broker writes in a second. By default there is no limit.")
  @Nullable Long diskSpeed;

  @Option(
      names = "--disturbance",
      paramLabel = "KIND",
      description = "One of ${COMPLETION-CANDIDATES}.")
  Disturbance disturbance = Disturbance.NONE;

  @Option(names = "--seconds", paramLabel = "S", description = "How long the disturbance lasts.")
  int seconds = 10;

  @Option(names = "--recovery", paramLabel = "S", description = "How long to go on after that.")
  int recovery = 15;

  @Override
  public Integer call() {
    return new ScaleRun(
                seed,
                brokers,
                topics,
                perClient,
                rate,
                padding,
                diskSpeed,
                disturbance,
                seconds,
                recovery)
            .run(System.out::println)
        ? 0
        : 1;
  }
}
