package dev.keel.lab.benchmark.fleet;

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
    FaultFixture context = FaultFixture.play(directory, "");
    assertThat(context.fleet().addresses()).hasSize(3).allMatch(a -> a.startsWith("127.0.0.1:"));

    context.close();

    assertThat(context.firstPids()).noneMatch(ToySystem::isRunning);
    assertThat(context.fleet().unexpectedExits()).isEmpty();
    assertThat(directory.toFile().list()).hasSize(4).allMatch(name -> name.endsWith(".log"));
  }

  @Test
  void fleetsStartedTogetherShareNoPort(@TempDir Path directory) {
    List<ServerFleet> fleets =
        Stream.of("a", "b", "c")
            .parallel()
            .map(
                name ->
                    ServerFleet.start(
                        new ToySystem(), ToySystem.workload(""), directory.resolve(name)))
            .toList();
    try {
      assertThat(fleets.stream().flatMap(fleet -> fleet.addresses().stream()).map(ToySystem::pid))
          .hasSize(9)
          .doesNotHaveDuplicates();
    } finally {
      fleets.forEach(ServerFleet::close);
    }
  }

  @Test
  void usageKeepsWhatKilledServersUsed(@TempDir Path directory) {
    try (FaultFixture context = FaultFixture.play(directory, "")) {
      ServerFleet.Usage before = context.fleet().usage();
      context.fleet().machines().forEach(machine -> machine.serverProcess().kill());
      List.of(0, 1, 2).forEach(context::awaitDeath);

      ServerFleet.Usage after = context.fleet().usage();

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
    try (FaultFixture context = FaultFixture.play(directory, "")) {
      assertThat(context.fleet().usage().bytesWritten())
          .isGreaterThanOrEqualTo(3L * ToyServer.BYTES_WRITTEN);
    }
  }

  @Test
  void eachOpenConnectionCountsOnce(@TempDir Path directory) throws IOException {
    try (FaultFixture context = FaultFixture.play(directory, "");
        Socket one = ToySystem.dial(context.address(0));
        Socket other = ToySystem.dial(context.address(2))) {
      assertThat(List.of(one, other)).allMatch(Socket::isConnected);
      ToySystem.await("two are open", () -> context.fleet().usage().openConnections() == 2);
    }
  }

  @Test
  void aServerThatDiesByItselfIsReportedWithItsLastLogLines(@TempDir Path directory) {
    try (FaultFixture context = FaultFixture.play(directory, "")) {
      ToySystem.ask(context.address(2), "crash");
      ToySystem.await("it is noticed", () -> !context.fleet().unexpectedExits().isEmpty());

      assertThat(context.fleet().unexpectedExits())
          .singleElement()
          .asString()
          .contains("Server 2", "status 7", "Famous last words.");
    }
  }

  @Test
  void anInterruptedJvmKillsItsServersAndDeletesTheirData(@TempDir Path directory) {
    List<Long> servers = abandon(directory, Process::destroy);

    assertThat(servers).noneMatch(ToySystem::isRunning);
    assertThat(directory.resolve("server-0")).doesNotExist();
  }

  @Test
  void serversDoNotOutliveAJvmThatIsKilledOutright(@TempDir Path directory) {
    List<Long> servers = abandon(directory, Process::destroyForcibly);

    ToySystem.await("the servers die", () -> servers.stream().noneMatch(ToySystem::isRunning));
  }

  /** Ends a JVM whose fleet is up, and gives the processes that it had started. */
  private static List<Long> abandon(Path directory, Consumer<Process> end) {
    try (ChildProcesses children = new ChildProcesses()) {
      Process owner =
          children.start(ToySystem.java(Owner.class, "" + directory), directory.resolve("log"));
      ToySystem.await("its fleet is up", () -> Files.exists(directory.resolve("server-2/data")));
      List<Long> servers = owner.descendants().map(ProcessHandle::pid).toList();
      assertThat(servers).hasSize(4);
      end.accept(owner);
      ChildProcesses.awaitExit(owner);
      return servers;
    }
  }

  /** Starts a fleet, and never closes it. */
  public static final class Owner {
    private Owner() {}

    public static void main(String[] arguments) throws InterruptedException {
      FaultFixture.play(Path.of(arguments[0]), "");
      new CountDownLatch(1).await();
    }
  }
}
