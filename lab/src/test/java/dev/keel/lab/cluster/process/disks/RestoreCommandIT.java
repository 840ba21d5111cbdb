package dev.keel.lab.cluster.process.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.internal.InternalClient;
import dev.keel.lab.benchmark.fleet.Folders;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator restores three real brokers from copies of their directories. */
class RestoreCommandIT {
  @AutoClose private final DevClusterFixture cluster = DevClusterFixture.start();
  @AutoClose private final InternalClient client = InternalClient.connect(cluster.servers());

  private final Operator operator = new Operator(cluster);
  private final List<Integer> brokers = List.of(0, 1, 2);

  @Test
  void theCopiesServeUnderOneNewIdAndARunningProducerFollows(@TempDir Path backup) {
    operator.run("topic create arrivals");
    Producer producer = client.producer();
    producer.send("arrivals", "a", "a1").join();
    String original = client.clusterAdmin().view().join().map().id().toString();
    brokers.forEach(cluster::kill);
    brokers.forEach(i -> Folders.copy(operator.directoryOf(i), backup.resolve("broker-" + i)));
    brokers.forEach(cluster::restart);
    producer.send("arrivals", "a", "a2").join();

    operator.destroy(0, 1, 2);
    brokers.forEach(i -> Folders.copy(backup.resolve("broker-" + i), operator.directoryOf(i)));
    List<String> printed =
        brokers.stream()
            .map(
                i ->
                    operator
                        .run("restore --json --name friday --data " + operator.directoryOf(i))
                        .stdout())
            .toList();
    brokers.forEach(cluster::restart);
    operator.awaitHealth();
    producer.send("arrivals", "a", "a3").join();

    String restored = client.clusterAdmin().freshView().join().map().id().toString();
    assertThat(restored).isNotEqualTo(original);
    assertThat(printed).allMatch(json -> json.contains(restored));
    assertThat(operator.read("arrivals", 2)).containsExactly("a1", "a3");
    cluster.kill(0);
    assertIsRefused(operator.directoryOf(0), "friday", "a new name");
  }

  @Test
  void itRefusesWhatIsNoStoppedBrokersDirectory(@TempDir Path empty) {
    assertIsRefused(operator.directoryOf(0), "friday", "in use");
    assertIsRefused(empty, "friday", "holds no data");
    assertIsRefused(empty.resolve("missing"), "friday", "no directory");
    assertIsRefused(empty, "fri/day", "cannot name a restore");
    assertThat(empty.resolve("missing")).doesNotExist();
  }

  private void assertIsRefused(Path data, String name, String why) {
    CommandResult result = operator.attempt("restore --data " + data + " --name " + name);
    assertThat(result.status()).isNotZero();
    assertThat(result.stderr()).contains(why);
  }
}
