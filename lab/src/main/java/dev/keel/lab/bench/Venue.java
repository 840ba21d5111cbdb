package dev.keel.lab.bench;

import dev.keel.lab.bench.crew.Crew;
import dev.keel.lab.bench.system.Contender;
import dev.keel.lab.workload.Cast;
import dev.keel.protocol.cluster.Address;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a run takes place.
 *
 * @param brokers the addresses of brokers that are running already, or none to start its own
 * @param generators how many generator processes to use, or 0 for as many as the cast needs
 * @param listen where generators that are started by hand dial in, or null to start them here
 * @param data for brokers' data and everyone's logs
 * @param scratch for traces, which had better not be on the disk that is being measured
 */
public record Venue(
    List<String> brokers, int generators, @Nullable Address listen, Path data, Path scratch) {
  /** Well within a limit of 20,000 open files. */
  private static final int CONNECTIONS_A_PROCESS = 8000;

  private static final int CORES_A_PROCESS = 8;

  Crew.Source crewFor(Contender contender, Cast cast) {
    int cores = Runtime.getRuntime().availableProcessors();
    int count =
        generators > 0
            ? generators
            : (int)
                Math.max(
                    Math.ceilDiv(cores, CORES_A_PROCESS),
                    Math.ceilDiv(contender.connections(cast), CONNECTIONS_A_PROCESS));
    if (listen != null) {
      return new Crew.Source.Remote(count, listen);
    }
    // A generator's own pauses would be charged to the system, so it gets the collector that has
    // none.
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
            .filter(flag -> flag.startsWith("-D") || flag.startsWith("--"))
            .toList());
    command.addAll(
        List.of(
            "-XX:+UseZGC",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+PerfDisableSharedMem",
            "-XX:MaxRAMPercentage=" + Math.max(1, 50 / Math.max(2, count)),
            "-XX:ActiveProcessorCount=" + Math.max(2, cores / count),
            "-cp",
            System.getProperty("java.class.path"),
            "dev.keel.lab.cli.KeelLab",
            "generate",
            "--scratch",
            scratch.toString()));
    return new Crew.Source.Local(count, command);
  }
}
