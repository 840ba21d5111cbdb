package dev.keel.lab.benchmark.soak;

import dev.keel.lab.benchmark.fleet.FleetServer;
import dev.keel.lab.benchmark.fleet.Folders;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs a steady load on fresh brokers, and prints their memory and disk use as it goes. */
public final class Soak {
  private static final int SAMPLES = 65;

  private Soak() {}

  /** Gives what went wrong, if anything. */
  public static List<String> run(
      SystemUnderTest keel,
      Workload workload,
      Duration retention,
      Path directory,
      Consumer<String> out)
      throws InterruptedException {
    try (ServerFleet fleet = ServerFleet.start(keel, workload.brokers(), false, directory)) {
      try (SystemOperator operator = keel.operate(fleet.addresses())) {
        operator.awaitCluster();
      }
      try (SoakLoad soakLoad =
          new SoakLoad(Population.of(workload), fleet.addresses(), retention)) {
        Thread performing = Thread.ofPlatform().name("crowd").daemon().start(soakLoad::perform);
        watch(fleet, soakLoad, Duration.ofNanos(workload.lastPhase().toNanos()), out);
        performing.interrupt();
        performing.join();
        long failed = soakLoad.totals().failed();
        return Stream.concat(
                fleet.unexpectedExits().stream(),
                Stream.of(failed + " records failed.").filter(any -> failed > 0))
            .toList();
      }
    }
  }

  /**
   * Finding the live heap takes a full collection, which would flatter the resident size. So it is
   * done to one broker only.
   */
  private static void watch(
      ServerFleet fleet, SoakLoad soakLoad, Duration length, Consumer<String> out)
      throws InterruptedException {
    out.accept(
        "seconds  acknowledged   delivered  first's live heap, KiB  resident, MiB  on disk, MiB");
    List<FleetServer> brokers = fleet.machines();
    long zero = System.nanoTime();
    SoakLoad.Totals before = soakLoad.totals();
    for (int sample = 1; sample <= SAMPLES && fleet.unexpectedExits().isEmpty(); sample++) {
      Duration due = length.multipliedBy(sample).dividedBy(SAMPLES);
      Thread.sleep(due.minusNanos(System.nanoTime() - zero));
      SoakLoad.Totals now = soakLoad.totals();
      String resident = mebibytes(brokers, broker -> broker.serverProcess().residentBytes());
      out.accept(
          "%7d  %,12d  %,10d  %,22d  %13s  %s"
              .formatted(
                  due.toSeconds(),
                  now.acknowledged() - before.acknowledged(),
                  now.delivered() - before.delivered(),
                  brokers.getFirst().serverProcess().liveHeapBytes() >> 10,
                  resident,
                  mebibytes(brokers, broker -> Folders.bytesIn(broker.directory().toFile()))));
      before = now;
    }
  }

  private static String mebibytes(List<FleetServer> brokers, ToLongFunction<FleetServer> bytes) {
    return brokers.stream()
        .map(broker -> Long.toString(bytes.applyAsLong(broker) >> 20))
        .collect(Collectors.joining(" "));
  }
}
