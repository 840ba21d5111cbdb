package dev.keel.lab.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetIT {
  @Test
  void closingLeavesOnlyTheLogs(@TempDir Path directory) {
    Stage stage = Stage.play(directory, "");
    assertThat(stage.fleet().addresses()).hasSize(3).allMatch(a -> a.startsWith("127.0.0.1:"));

    stage.close();

    assertThat(stage.firstPids()).noneMatch(Toy::isRunning);
    assertThat(stage.fleet().unexpectedExits()).isEmpty();
    assertThat(directory.toFile().list()).hasSize(4).allMatch(name -> name.endsWith(".log"));
  }

  @Test
  void fleetsStartedTogetherShareNoPort(@TempDir Path directory) {
    List<Fleet> fleets =
        Stream.of("a", "b", "c")
            .parallel()
            .map(name -> Fleet.start(new Toy(), Toy.workload(""), directory.resolve(name)))
            .toList();
    try {
      assertThat(fleets.stream().flatMap(fleet -> fleet.addresses().stream()).map(Toy::pid))
          .hasSize(9)
          .doesNotHaveDuplicates();
    } finally {
      fleets.forEach(Fleet::close);
    }
  }

  @Test
  void usageKeepsWhatKilledServersUsed(@TempDir Path directory) {
    try (Stage stage = Stage.play(directory, "")) {
      Fleet.Usage before = stage.fleet().usage();
      stage.fleet().machines().forEach(machine -> machine.life().kill());
      List.of(0, 1, 2).forEach(stage::awaitDeath);

      Fleet.Usage after = stage.fleet().usage();

      assertThat(after.cpuSeconds()).isPositive().isGreaterThanOrEqualTo(before.cpuSeconds());
      assertThat(after.peakResidentBytes()).isGreaterThan(10_000_000);
      assertThat(after.bytesWritten()).isGreaterThanOrEqualTo(before.bytesWritten());
    }
  }

  @Test
  void bytesWrittenToDiskAreCounted(@TempDir Path directory) throws IOException {
    assumeThat(Files.getFileStore(directory).type())
        .as("a file system on a disk")
        .isNotEqualTo("tmpfs");
    try (Stage stage = Stage.play(directory, "")) {
      assertThat(stage.fleet().usage().bytesWritten())
          .isGreaterThanOrEqualTo(3L * ToyServer.BYTES_WRITTEN);
    }
  }

  @Test
  void eachOpenConnectionCountsOnce(@TempDir Path directory) throws IOException {
    try (Stage stage = Stage.play(directory, "");
        Socket one = Toy.dial(stage.address(0));
        Socket other = Toy.dial(stage.address(2))) {
      assertThat(List.of(one, other)).allMatch(Socket::isConnected);
      Toy.await("two are open", () -> stage.fleet().usage().openConnections() == 2);
    }
  }

  @Test
  void aServerThatDiesByItselfIsReportedWithItsLastWords(@TempDir Path directory) {
    try (Stage stage = Stage.play(directory, "")) {
      Toy.ask(stage.address(2), "crash");
      Toy.await("it is noticed", () -> !stage.fleet().unexpectedExits().isEmpty());

      assertThat(stage.fleet().unexpectedExits())
          .singleElement()
          .asString()
          .contains("Server 2", "status 7", "Famous last words.");
    }
  }

  @Test
  void anInterruptedJvmKillsItsServersAndDeletesTheirData(@TempDir Path directory) {
    List<Long> servers = abandon(directory, Process::destroy);

    assertThat(servers).noneMatch(Toy::isRunning);
    assertThat(directory.resolve("server-0")).doesNotExist();
  }

  @Test
  void serversDoNotOutliveAJvmThatIsKilledOutright(@TempDir Path directory) {
    List<Long> servers = abandon(directory, Process::destroyForcibly);

    Toy.await("the servers die", () -> servers.stream().noneMatch(Toy::isRunning));
  }

  /** Ends a JVM whose fleet is up, and gives the processes that it had started. */
  private static List<Long> abandon(Path directory, Consumer<Process> end) {
    try (Children children = new Children()) {
      Process owner =
          children.start(Toy.java(Owner.class, "" + directory), directory.resolve("log"));
      Toy.await("its fleet is up", () -> Files.exists(directory.resolve("server-2/data")));
      List<Long> servers = owner.descendants().map(ProcessHandle::pid).toList();
      assertThat(servers).hasSize(4);
      end.accept(owner);
      Children.awaitExit(owner);
      return servers;
    }
  }

  /** Starts a fleet, and never closes it. */
  public static final class Owner {
    private Owner() {}

    public static void main(String[] arguments) throws InterruptedException {
      Stage.play(Path.of(arguments[0]), "");
      new CountDownLatch(1).await();
    }
  }
}
