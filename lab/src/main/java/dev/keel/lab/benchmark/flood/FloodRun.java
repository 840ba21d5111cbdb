package dev.keel.lab.benchmark.flood;

import dev.keel.client.ClientOptions;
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
import org.jspecify.annotations.Nullable;

/** Three brokers on loopback, with well-behaved clients: first alone, and then beside a flood. */
public record FloodRun(
    Path home, Path directory, Duration phase, List<FloodKind> kinds, boolean secure) {
  private static final int BROKERS = 3;
  private static final double MAX_P99_RATIO = 2;

  /** Returns what missed its limit. */
  public List<String> run(Consumer<String> out) throws IOException, InterruptedException {
    Path tokenFile = directory.resolve("bootstrap.token");
    FloodSecurity bootstrap =
        secure ? FloodSecurity.bootstrap(directory.resolve("certs"), tokenFile) : null;
    KeelSystem keel =
        new KeelSystem(
            home, bootstrap == null ? null : bootstrap.tls(), site -> flags(site, tokenFile));
    try (ServerFleet fleet = ServerFleet.start(keel, BROKERS, false, directory)) {
      List<String> brokers = fleet.addresses();
      ClientOptions options =
          bootstrap == null
              ? ClientOptions.DEFAULT
              : ClientOptions.DEFAULT.withAccessToken(bootstrap.token());
      try (SystemOperator operator = keel.operate(brokers, options)) {
        operator.awaitCluster();
      }
      FloodSecurity tenant =
          bootstrap == null
              ? null
              : bootstrap.grant(
                  brokers, "tenant", "admin:topic:*", "produce:topic:*", "consume:topic:*");
      String hostileToken =
          bootstrap == null
              ? null
              : bootstrap.grant(brokers, "flood", "describe:topic:flood").token();
      try (var clients = new WellBehavedClients(brokers, tenant)) {
        Thread.sleep(phase); // For the JIT compilers.
        var unused = clients.take();
        Thread.sleep(phase);
        Interval usual = clients.take();
        out.accept(flood(brokers, hostileToken));
        Interval flooded = clients.take();
        List<String> misses = new ArrayList<>(fleet.unexpectedExits());
        out.accept(
            "Largest broker: %d MiB resident.".formatted(fleet.usage().peakResidentBytes() >> 20));
        compare("Publish over HTTP", usual.post(), flooded.post(), out).ifPresent(misses::add);
        compare("Publish to delivery", usual.delivery(), flooded.delivery(), out)
            .ifPresent(misses::add);
        flooded
            .failures()
            .forEach(
                (why, calls) ->
                    misses.add(calls + " calls of well-behaved clients failed: " + why));
        return misses;
      }
    }
  }

  private List<String> flags(SystemUnderTest.Site site, Path tokenFile) {
    List<String> flags =
        new ArrayList<>(
            List.of(
                "--grpc", "127.0.0.1:" + FloodedListener.GRPC.port(site.firstPort()),
                "--kafka", "127.0.0.1:" + FloodedListener.KAFKA.port(site.firstPort())));
    if (secure) {
      flags.addAll(List.of("--bootstrap-token-file", tokenFile.toString()));
    }
    return flags;
  }

  /** A process for each broker, since one could not open that many sockets. */
  private String flood(List<String> brokers, @Nullable String token)
      throws IOException, InterruptedException {
    List<Process> flooders = new ArrayList<>();
    for (String broker : brokers) {
      List<String> command =
          new ArrayList<>(
              List.of(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1",
                  "-Xmx256m",
                  "--enable-native-access=ALL-UNNAMED",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Flooder.class.getName(),
                  String.valueOf(Address.parse(broker).port()),
                  String.valueOf(phase.toSeconds())));
      kinds.forEach(kind -> command.add(kind.name()));
      var flooder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
      if (token != null) {
        flooder.environment().put(Flooder.TOKEN_VARIABLE, token);
      }
      flooders.add(flooder.start());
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
