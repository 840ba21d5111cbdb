package dev.keel.lab.soak;

import dev.keel.lab.bench.fleet.Fleet;
import dev.keel.lab.bench.fleet.Folders;
import dev.keel.lab.bench.fleet.Machine;
import dev.keel.lab.bench.system.Contender;
import dev.keel.lab.bench.system.Operator;
import dev.keel.lab.workload.Cast;
import dev.keel.lab.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs a crowd on fresh brokers, and prints their sizes as it goes. */
public final class Soak {
  private static final int SAMPLES = 65;

  private Soak() {}

  /** Gives what went wrong, if anything. */
  public static List<String> run(
      Contender keel, Workload workload, Duration retention, Path directory, Consumer<String> out)
      throws InterruptedException {
    try (Fleet fleet = Fleet.start(keel, workload.brokers(), false, directory)) {
      try (Operator operator = keel.operate(fleet.addresses())) {
        operator.awaitCluster();
      }
      try (Crowd crowd = new Crowd(Cast.of(workload), fleet.addresses(), retention)) {
        Thread performing = Thread.ofPlatform().name("crowd").daemon().start(crowd::perform);
        watch(fleet, crowd, Duration.ofNanos(workload.lastPhase().toNanos()), out);
        performing.interrupt();
        performing.join();
        long failed = crowd.tally().failed();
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
  private static void watch(Fleet fleet, Crowd crowd, Duration length, Consumer<String> out)
      throws InterruptedException {
    out.accept(
        "seconds  acknowledged   delivered  first's live heap, KiB  resident, MiB  on disk, MiB");
    List<Machine> brokers = fleet.machines();
    long zero = System.nanoTime();
    Crowd.Tally before = crowd.tally();
    for (int sample = 1; sample <= SAMPLES && fleet.unexpectedExits().isEmpty(); sample++) {
      Duration due = length.multipliedBy(sample).dividedBy(SAMPLES);
      Thread.sleep(due.minusNanos(System.nanoTime() - zero));
      Crowd.Tally now = crowd.tally();
      String resident = mebibytes(brokers, broker -> broker.life().residentBytes());
      out.accept(
          "%7d  %,12d  %,10d  %,22d  %13s  %s"
              .formatted(
                  due.toSeconds(),
                  now.acknowledged() - before.acknowledged(),
                  now.delivered() - before.delivered(),
                  brokers.getFirst().life().liveHeapBytes() >> 10,
                  resident,
                  mebibytes(brokers, broker -> Folders.bytesIn(broker.directory().toFile()))));
      before = now;
    }
  }

  private static String mebibytes(List<Machine> brokers, ToLongFunction<Machine> bytes) {
    return brokers.stream()
        .map(broker -> Long.toString(bytes.applyAsLong(broker) >> 20))
        .collect(Collectors.joining(" "));
  }
}
