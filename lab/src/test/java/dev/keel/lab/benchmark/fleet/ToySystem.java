package dev.keel.lab.benchmark.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.Workload;
import dev.keel.lab.benchmark.workload.WorkloadFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A system under test of {@link ToyServer}s, with one more server than it has brokers. */
final class ToySystem implements SystemUnderTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Three brokers and six groups, with these faults. Single quotes stand for double ones. */
  static Workload workload(String faults) {
    String file =
        "{'groups': 6, 'phases': [%1$s, %1$s], 'faults': [%2$s]}"
            .formatted("{'seconds': 1, 'rate': 1}", faults);
    return WorkloadFile.parse(file.replace('\'', '"'));
  }

  static List<String> java(Class<?> main, String... arguments) {
    Stream<String> jvm =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:-UsePerfData",
            "-cp",
            System.getProperty("java.class.path"),
            main.getName());
    return Stream.concat(jvm, Stream.of(arguments)).toList();
  }

  static void await(String what, BooleanSupplier condition) {
    assertThat(Deadline.after(PATIENCE).await(condition)).as(what).isTrue();
  }

  /** Waits until the server is up, and gives its answer. */
  static String ask(String address, String line) {
    List<String> answers = new ArrayList<>();
    await(address + " answers", () -> tryAsking(address, line).map(answers::add).isPresent());
    return answers.getFirst();
  }

  static long pid(String address) {
    return Long.parseLong(ask(address, "pid"));
  }

  /** An orphan that has died stays listed until it is reaped, but holds no memory. */
  static boolean isRunning(long pid) {
    return new ProcFs(pid).peakResidentBytes() > 0;
  }

  static Socket dial(String address) throws IOException {
    URI uri = URI.create("tcp://" + address);
    return new Socket(InetAddress.getByName(uri.getHost()), uri.getPort());
  }

  private static Optional<String> tryAsking(String address, String line) {
    try (Socket socket = dial(address)) {
      socket.setSoTimeout((int) PATIENCE.toMillis());
      socket.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
      return Optional.of(
          new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException down) {
      return Optional.empty();
    }
  }

  @Override
  public int serverCount(int brokers) {
    return brokers + 1;
  }

  @Override
  public Server server(Site site, List<Site> all, int brokers) {
    return new Server() {
      @Override
      public void prepare() throws IOException {
        Files.createFile(site.directory().resolve("prepared"));
      }

      @Override
      public List<String> command() {
        return java(ToyServer.class, site.host(), "" + site.firstPort(), "" + site.directory());
      }
    };
  }

  @Override
  public String address(Site site) {
    return site.host() + ":" + site.firstPort();
  }

  @Override
  public SystemOperator operate(List<String> addresses) {
    throw new UnsupportedOperationException("A fleet is given its operator.");
  }

  @Override
  public SystemClients connect(List<String> addresses, int threads) {
    throw new UnsupportedOperationException("A fleet has no clients.");
  }

  @Override
  public long connections(Population population) {
    return 0;
  }

  @Override
  public Map<String, String> settings() {
    return Map.of();
  }
}
