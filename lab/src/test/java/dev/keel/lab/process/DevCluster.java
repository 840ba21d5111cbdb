package dev.keel.lab.process;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.cli.admin.InitRetryLoop;
import dev.keel.cli.broker.BrokerCommand;
import dev.keel.cli.dev.ClusterFile;
import dev.keel.cli.terminal.Deadline;
import dev.keel.client.KeelClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Real brokers, run by {@code bin/keel dev} and handled only as a script could: by what {@code
 * cluster.json} says. Any number of clusters may run at once.
 */
public final class DevCluster implements AutoCloseable {
  /** A broker's current run. Both addresses are {@code HOST:PORT}. */
  public record Broker(String id, String address, String http, long pid, Path data) {}

  private final Sandbox sandbox = new Sandbox();
  private final int size;
  private final List<Child> restarted = new CopyOnWriteArrayList<>();
  private final List<Long> pids = new CopyOnWriteArrayList<>();
  private List<ClusterFile.Entry> entries = List.of();
  private @Nullable Child dev;

  private DevCluster(int size) {
    this.size = size;
  }

  /** Starts three brokers, and returns once they serve. */
  public static DevCluster start() {
    return start(3);
  }

  public static DevCluster start(int brokers) {
    DevCluster cluster = new DevCluster(brokers);
    try {
      cluster.startDev();
      return cluster;
    } catch (AssertionError | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** All the brokers' addresses, as {@code KeelClient.connect} takes them. */
  public String servers() {
    return entries.stream().map(ClusterFile.Entry::address).collect(joining(","));
  }

  public List<Broker> brokers() {
    return IntStream.range(0, size).mapToObj(this::broker).toList();
  }

  /** The index of the broker with this id, such as a group's coordinator. */
  public int indexOf(String id) {
    return brokers().stream().map(Broker::id).toList().indexOf(id);
  }

  /** As {@code kill -9}. It returns once the process has gone. */
  public void kill(int broker) {
    ProcessHandle.of(pids.get(broker)).ifPresent(Sandbox::kill);
  }

  /** Starts a dead broker again, and returns once it listens. */
  public void restart(int broker) {
    Child child = sandbox.start(Map.of(), entries.get(broker).command());
    restarted.add(child);
    pids.set(broker, child.handle().pid());
    child.awaitOutput(BrokerCommand.LISTENING);
  }

  public void pause(int broker) {
    Child.signal(pids.get(broker), "STOP");
  }

  public void resume(int broker) {
    Child.signal(pids.get(broker), "CONT");
  }

  /** Waits until every vnode has a leader. Some brokers may be down. */
  public void awaitServing() {
    try (KeelClient client = KeelClient.connect(servers())) {
      assertThat(
              Deadline.after(Child.PATIENCE)
                  .await(() -> InitRetryLoop.serving(client.admin()).isPresent()))
          .as("the cluster serves")
          .isTrue();
    }
  }

  /** Runs {@code bin/keel} against this cluster, with no input. */
  public Ran keel(String... arguments) {
    return launch(arguments).finish();
  }

  /** Starts {@code bin/keel} against this cluster, and does not wait. */
  public Child launch(String... arguments) {
    return sandbox.keel(Map.of("KEEL_SERVER", servers()), arguments);
  }

  /** All that the brokers have printed, in every run. */
  public String logs() {
    Stream<Path> files =
        IntStream.range(0, size).mapToObj(i -> directory().resolve("broker-" + i + ".log"));
    return Stream.concat(
            files.filter(Files::exists).map(file -> Unchecked.get(() -> Files.readString(file))),
            restarted.stream().map(Child::printed))
        .collect(joining());
  }

  /** Brokers are quiet while all is well, so the logs are shown if they hold anything more. */
  @Override
  public void close() {
    try (sandbox) {
      String logs = logs();
      if (!logs.lines().allMatch(line -> line.contains(BrokerCommand.LISTENING))) {
        System.err.print(logs);
      }
    }
  }

  Sandbox sandbox() {
    return sandbox;
  }

  Path directory() {
    return sandbox.directory().resolve("dev");
  }

  Child dev() {
    return requireNonNull(dev);
  }

  /** Runs {@code keel dev} on this cluster's directory and ports. */
  Child launchDev() {
    return sandbox.keel(
        "dev", "--dir", "dev", "--port", "" + sandbox.ports().port(0), "--brokers", "" + size);
  }

  void startDev() {
    dev = launchDev().awaitOutput("Keel is serving");
    Path file = directory().resolve(ClusterFile.NAME);
    entries =
        Unchecked.get(() -> new ObjectMapper().readValue(file.toFile(), ClusterFile.class))
            .brokers();
    pids.clear();
    entries.forEach(entry -> pids.add(entry.pid()));
    pids.forEach(pid -> ProcessHandle.of(pid).ifPresent(sandbox::adopt));
  }

  private Broker broker(int index) {
    ClusterFile.Entry entry = entries.get(index);
    return new Broker(
        entry.id(), entry.address(), entry.http(), pids.get(index), Path.of(entry.data()));
  }
}
