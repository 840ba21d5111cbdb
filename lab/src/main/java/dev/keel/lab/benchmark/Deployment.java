package dev.keel.lab.benchmark;

import com.sun.management.OperatingSystemMXBean;
import dev.keel.lab.benchmark.control.GeneratorPool;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import dev.keel.lab.benchmark.workload.Phase;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.protocol.cluster.Address;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the brokers and generator processes of a benchmark run are.
 *
 * @param brokers the addresses of brokers that are running already, or none to start its own
 * @param generators how many generator processes to use, or 0 for as many as the population needs
 * @param listen where generators that are started by hand dial in, or null to start them here
 * @param data for brokers' data and everyone's logs
 * @param scratch for traces, which had better not be on the disk that is being measured
 */
public record Deployment(
    List<String> brokers, int generators, @Nullable Address listen, Path data, Path scratch) {
  /** Well within a limit of 20,000 open files. */
  private static final int CONNECTIONS_A_PROCESS = 8000;

  private static final int CORES_A_PROCESS = 8;
  private static final int LEAST_MIB = 256;
  private static final int MEMBERS_A_MIB = 8;
  private static final int EVENTS_A_MIB = 50;

  GeneratorPool.Source generatorSourceFor(SystemUnderTest systemUnderTest, Population population) {
    int cores = Runtime.getRuntime().availableProcessors();
    int count =
        generators > 0
            ? generators
            : (int)
                Math.max(
                    Math.ceilDiv(cores, CORES_A_PROCESS),
                    Math.ceilDiv(systemUnderTest.connections(population), CONNECTIONS_A_PROCESS));
    if (listen != null) {
      return new GeneratorPool.Source.Remote(count, listen);
    }

    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
            .filter(flag -> flag.startsWith("-D") || flag.startsWith("--"))
            .toList());
    command.addAll(memoryFlags(population, count));
    command.addAll(
        List.of(
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+PerfDisableSharedMem",
            "-XX:CICompilerCount=3",
            // As for brokers: a first failure must not send busy code back to the interpreter.
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            "-XX:ThreadPriorityPolicy=1",
            "-XX:CompilerThreadPriority=10",
            "-XX:-PrintWarnings",
            "-XX:ActiveProcessorCount=" + Math.max(2, cores / count),
            "-cp",
            System.getProperty("java.class.path"),
            "dev.keel.lab.cli.KeelLab",
            "generate",
            "--scratch",
            scratch.toString()));
    return new GeneratorPool.Source.Local(count, command);
  }

  /**
   * A generator's own pauses are charged to the system. So it gets a young generation that takes
   * long to fill, touched before the run, in huge pages if they can be had. A concurrent collector
   * would slow its loops for ten times as long as this one stops them.
   */
  private static List<String> memoryFlags(Population population, int count) {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long mostMib = (system.getTotalMemorySize() >> 20) / 2 / Math.max(2, count);
    double peakRate =
        population.workload().phases().stream().mapToDouble(Phase::rate).max().orElse(0);
    long wantedMib =
        LEAST_MIB
            + (population.members().size() / MEMBERS_A_MIB + (long) peakRate / EVENTS_A_MIB)
                / count;
    long youngMib = Math.min(2 * wantedMib, mostMib / 2);
    List<String> flags =
        new ArrayList<>(
            List.of(
                "-XX:+UseParallelGC",
                "-XX:-UseAdaptiveSizePolicy",
                "-Xmn" + youngMib + "m",
                "-Xms" + (youngMib + youngMib / 4) + "m",
                "-Xmx" + mostMib + "m",
                // What survives is mostly members that wait, and is copied once rather than again
                // and again.
                "-XX:MaxTenuringThreshold=0",
                "-XX:SurvivorRatio=64",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseTransparentHugePages"));
    if (Runtime.version().feature() >= 25) {
      flags.add("-XX:+UseCompactObjectHeaders");
    }
    return flags;
  }
}
