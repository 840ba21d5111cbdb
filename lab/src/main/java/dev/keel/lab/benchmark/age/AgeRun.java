package dev.keel.lab.benchmark.age;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.benchmark.fleet.Folders;
import dev.keel.lab.benchmark.fleet.PortBlock;
import dev.keel.lab.benchmark.system.RunDirectories;
import dev.keel.protocol.cluster.Address;
import dev.keel.storage.format.FileKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Ages a cluster's disks, and measures one of them twice: under the storage engine alone ({@link
 * AgeProbe}), and under a whole broker ({@link BrokerStage}). Each gets a new JVM, so that its
 * start is as cold as a broker's.
 */
public final class AgeRun {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final Duration BETWEEN_QUESTIONS = Duration.ofMillis(100);

  private AgeRun() {}

  public static AgeFigures run(int days, Path directory) throws IOException, InterruptedException {
    var plan = new AgePlan(days);
    Path runDirectory = Files.createDirectories(RunDirectories.of(directory.normalize()));
    try (PortBlock ports = PortBlock.claim()) {
      System.err.printf("Writing %d days: %d sorted files.%n", days, plan.files());
      List<Address> addresses =
          IntStream.range(0, AgedCluster.BROKERS)
              .mapToObj(ports::address)
              .map(Address::parse)
              .toList();
      AgedCluster cluster = AgedCluster.create(plan, directory, addresses);
      Path copy = directory.resolve("storage");
      copy(cluster.directoryOf(cluster.measured()), copy);
      System.err.println("Measuring the broker.");
      BrokerStage.Figures broker = BrokerStage.run(cluster);
      Folders.delete(cluster.directoryOf(cluster.measured()));
      System.err.println("Measuring its storage engine.");
      return AgeFigures.of(plan, broker, measureStorage(plan, copy));
    } finally {
      Folders.delete(runDirectory);
    }
  }

  private static AgeProbe.Figures measureStorage(AgePlan plan, Path directory)
      throws IOException, InterruptedException {
    Process probe = launch(AgeProbe.class, directory.toString(), Integer.toString(plan.days()));
    try {
      byte[] output = probe.getInputStream().readAllBytes();
      if (probe.waitFor() != 0) {
        throw new IllegalStateException("The measurement failed.");
      }
      return new ObjectMapper().readValue(output, AgeProbe.Figures.class);
    } finally {
      probe.destroyForcibly();
    }
  }

  /** With the heap and the collector's flags of bin/jvm-flags.sh. */
  static Process launch(Class<?> main, String... arguments) throws IOException {
    Stream<String> java =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xms256m",
            "-Xmx4g",
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=20",
            "-XX:ParallelGCThreads=4",
            "-XX:MaxTenuringThreshold=3",
            "-XX:GCTimeRatio=1",
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:G1NewSizePercent=40",
            "-XX:G1MaxNewSizePercent=55",
            "-XX:-G1UseAdaptiveIHOP",
            "-XX:InitiatingHeapOccupancyPercent=35",
            "-XX:MinHeapFreeRatio=55",
            "-XX:+PerfDisableSharedMem",
            "-Dio.netty.leakDetection.level=disabled",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            main.getName());
    return new ProcessBuilder(Stream.concat(java, Stream.of(arguments)).toList())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  /** Asks until an answer passes a test. */
  static <T> T await(String event, Supplier<CompletableFuture<T>> question, Predicate<T> test) {
    for (Deadline end = Deadline.after(PATIENCE); !end.hasPassed(); ) {
      Optional<T> answer =
          question.get().handle((value, failure) -> Optional.ofNullable(value)).join().filter(test);
      if (answer.isPresent()) {
        return answer.get();
      }
      LockSupport.parkNanos(BETWEEN_QUESTIONS.toNanos());
    }
    throw new IllegalStateException("Gave up waiting until " + event + ".");
  }

  /** Sorted files never change, so they are linked, which also keeps them out of the page cache. */
  private static void copy(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.toList()) {
        Path target = to.resolve(file.getFileName());
        if (FileKind.SORTED.owns(file.getFileName().toString())) {
          Files.createLink(target, file);
        } else {
          Files.copy(file, target);
        }
      }
    }
  }
}
