package dev.keel.lab.cluster.process.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.TopicSettings;
import dev.keel.lab.benchmark.fleet.Folders;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator puts back yesterday's copy of one broker's directory, and does nothing more. */
class RestoredDirectoryIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @AutoClose private final DevClusterFixture cluster = DevClusterFixture.start();
  @AutoClose private final InternalClient client = InternalClient.connect(cluster.servers());

  @Test
  void theBrokerCatchesUpAndKeepsItsFiles(@TempDir Path scratch) {
    Path backup = scratch.resolve("backup");
    Path data = cluster.brokers().getFirst().data();
    client.clusterAdmin().createTopic("arrivals", TopicSettings.DEFAULT).join();
    publish("a1");
    cluster.kill(0);
    Folders.copy(data, backup);
    cluster.restart(0);
    cluster.kill(1);
    publish("a2");
    cluster.kill(0);
    cluster.restart(1);
    Folders.delete(data);
    Folders.copy(backup, data);

    cluster.restart(0);

    await(() -> cluster.logs().contains("is an old copy"));
    assertThat(data.resolve("aside-1.identity")).doesNotExist();
    await(
        () ->
            client
                .clusterAdmin()
                .clusterStatus()
                .handle((status, failure) -> status != null && status.underReplicated() == 0)
                .join());
    cluster.kill(2);
    publish("a3");
    assertThat(readAll(3)).containsExactly("a1", "a2", "a3");
  }

  private void publish(String value) {
    try (Producer producer = client.producer()) {
      producer.send("arrivals", "a", value).join();
    }
  }

  private List<String> readAll(int count) {
    List<String> values = new ArrayList<>();
    try (Reader reader = client.read("arrivals", Start.EARLIEST).join()) {
      await(
          () -> {
            reader
                .poll(10, Duration.ofSeconds(1))
                .join()
                .records()
                .forEach(record -> values.add(record.value().toUtf8()));
            return values.size() >= count;
          });
    }
    return values;
  }

  private void await(BooleanSupplier condition) {
    assertThat(Deadline.after(PATIENCE).await(condition)).as(cluster::logs).isTrue();
  }
}
