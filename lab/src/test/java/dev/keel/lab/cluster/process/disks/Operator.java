package dev.keel.lab.cluster.process.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.lab.benchmark.fleet.Folders;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Handles a cluster of real brokers with the {@code keel} command and the file system alone. */
final class Operator {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final DevClusterFixture cluster;

  Operator(DevClusterFixture cluster) {
    this.cluster = cluster;
  }

  /** Runs a command, which must succeed. */
  CommandResult run(String command) {
    CommandResult result = attempt(command);
    assertThat(result.status()).as("%s: %s", command, result.stderr()).isZero();
    return result;
  }

  CommandResult attempt(String command) {
    return cluster.keel(command.split(" ", -1));
  }

  /** Repeats a command that changes nothing, until it prints this. */
  CommandResult awaitOutput(String command, String text) {
    List<CommandResult> results = new ArrayList<>();
    boolean printed =
        Deadline.after(PATIENCE)
            .await(
                () -> results.add(attempt(command)) && results.getLast().stdout().contains(text));
    CommandResult last = results.getLast();
    assertThat(printed).as("%s printed %s%s", command, last.stdout(), last.stderr()).isTrue();
    return last;
  }

  /** Waits for the cluster's own health, which a stopped group does not affect. */
  void awaitHealth() {
    awaitOutput("cluster status --json", "\"problems\":[]");
  }

  /** Kills brokers, and empties their directories. */
  void destroy(int... brokers) {
    IntStream.of(brokers).forEach(cluster::kill);
    for (int broker : brokers) {
      Folders.delete(directoryOf(broker));
    }
  }

  Path directoryOf(int broker) {
    return cluster.brokers().get(broker).data();
  }

  void publish(String topic, String value) {
    try (InternalClient client = InternalClient.connect(cluster.servers());
        Producer producer = client.producer()) {
      producer.send(topic, "a", value).join();
    }
  }

  /** Reads from the start, until it has so many records. */
  List<String> read(String topic, int count) {
    List<String> values = new ArrayList<>();
    try (InternalClient client = InternalClient.connect(cluster.servers());
        Reader reader = client.read(topic, Start.EARLIEST).join()) {
      var unused =
          Deadline.after(PATIENCE)
              .await(
                  () -> {
                    reader
                        .poll(100, Duration.ofSeconds(1))
                        .join()
                        .records()
                        .forEach(record -> values.add(record.value().toUtf8()));
                    return values.size() >= count;
                  });
    }
    return values;
  }
}
