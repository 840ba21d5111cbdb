package dev.keel.lab.benchmark.flood;

import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.flood.WellBehavedClients.Interval;
import dev.keel.lab.benchmark.keel.KeelSystem;
import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** Three brokers on loopback, with well-behaved clients: first alone, and then beside a flood. */
public record FloodRun(Path home, Path directory, Duration phase, List<FloodKind> kinds) {
  private static final int BROKERS = 3;
  private static final double MAX_P99_RATIO = 2;

  /** Returns what missed its limit. */
  public List<String> run(Consumer<String> out) throws IOException, InterruptedException {
    KeelSystem keel = new KeelSystem(home, null, FloodRun::listenerFlags);
    try (ServerFleet fleet = ServerFleet.start(keel, BROKERS, false, directory)) {
      try (SystemOperator operator = keel.operate(fleet.addresses())) {
        operator.awaitCluster();
      }
      try (var clients = new WellBehavedClients(fleet.addresses())) {
        Thread.sleep(phase); // For the JIT compilers.
        var unused = clients.take();
        Thread.sleep(phase);
        Interval usual = clients.take();
        out.accept(flood(fleet.addresses()));
        Interval flooded = clients.take();
        List<String> misses = new ArrayList<>(fleet.unexpectedExits());
        out.accept(
            "Largest broker: %d MiB resident.".formatted(fleet.usage().peakResidentBytes() >> 20));
        compare("Publish over HTTP", usual.post(), flooded.post(), out).ifPresent(misses::add);
        compare("Publish to delivery", usual.delivery(), flooded.delivery(), out)
            .ifPresent(misses::add);
        if (flooded.failures() > 0) {
          misses.add(flooded.failures() + " calls of well-behaved clients failed.");
        }
        return misses;
      }
    }
  }

  private static List<String> listenerFlags(SystemUnderTest.Site site) {
    return List.of(
        "--grpc", "127.0.0.1:" + FloodedListener.GRPC.port(site.firstPort()),
        "--kafka", "127.0.0.1:" + FloodedListener.KAFKA.port(site.firstPort()));
  }

  /** A process for each broker, since one could not open that many sockets. */
  private String flood(List<String> brokers) throws IOException, InterruptedException {
    List<Process> flooders = new ArrayList<>();
    for (String broker : brokers) {
      List<String> command =
          new ArrayList<>(
              List.of(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1",
                  "-Xmx256m",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Flooder.class.getName(),
                  String.valueOf(Address.parse(broker).port()),
                  String.valueOf(phase.toSeconds())));
      kinds.forEach(kind -> command.add(kind.name()));
      flooders.add(
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start());
    }
    long connections = 0;
    long bytes = 0;
    for (Process flooder : flooders) {
      String[] counts =
          new String(flooder.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
              .trim()
              .split(" ", -1);
      if (flooder.waitFor() != 0) {
        throw new IllegalStateException("A flooding process failed.");
      }
      connections += Long.parseLong(counts[0]);
      bytes += Long.parseLong(counts[1]);
    }
    return "Flood: %d connections and %d MiB in %d s."
        .formatted(connections, bytes >> 20, phase.toSeconds());
  }

  private static Optional<String> compare(
      String what, Histogram usual, Histogram flooded, Consumer<String> out) {
    double ratio = millis(flooded, 99) / millis(usual, 99);
    out.accept(
        "%s: usually %s; flooded %s; p99 ratio %.2f"
            .formatted(what, describe(usual), describe(flooded), ratio));
    return ratio <= MAX_P99_RATIO && flooded.getTotalCount() >= usual.getTotalCount() * 0.99
        ? Optional.empty()
        : Optional.of(what + " was more than twice as slow at p99, or fell behind.");
  }

  private static String describe(Histogram latencies) {
    return "p50 %.2f, p99 %.2f, max %.0f ms of %d"
        .formatted(
            millis(latencies, 50),
            millis(latencies, 99),
            millis(latencies, 100),
            latencies.getTotalCount());
  }

  private static double millis(Histogram latencies, double percentile) {
    return latencies.getValueAtPercentile(percentile) / 1e6;
  }
}
