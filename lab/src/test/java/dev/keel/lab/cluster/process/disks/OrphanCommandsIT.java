package dev.keel.lab.cluster.process.disks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.benchmark.fleet.Folders;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import java.net.URI;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restored disk is caught only after it has helped to seal out acknowledged records. */
class OrphanCommandsIT {
  @AutoClose private final DevClusterFixture cluster = DevClusterFixture.start();

  @Test
  void theOperatorIsToldOfTheRecordsAndPublishesThemAgain(@TempDir Path scratch) {
    Path backup = scratch.resolve("backup");
    Path restored = cluster.brokers().getFirst().data();
    cluster.kill(2);
    cluster.awaitServing();
    cluster.keel("topic", "create", "arrivals").lines();
    produce("a\ta1\n");
    cluster.pause(0);
    Folders.copy(restored, backup);
    cluster.resume(0);
    // The second write brings broker 1 the mark of the first, whichever of the two is the writer.
    produce("a\ta2\n");
    produce("a\ta3\n");
    cluster.pause(1);
    cluster.kill(0);
    Folders.delete(restored);
    Folders.copy(backup, restored);
    cluster.restart(0);
    cluster.restart(2);
    cluster.awaitServing();
    produce("a\ta4\n");

    cluster.resume(1);

    await(() -> cluster.keel("cluster", "status").stdout().contains("ORPHANED TAIL"));
    cluster.awaitServing();
    JsonNode status = statusOverHttp();
    assertThat(status.get("orphanedRecords").asInt()).isEqualTo(2);
    String tail = status.get("orphanedTails").get(0).get("name").asText();
    assertThat(cluster.keel("cluster", "status").stdout()).contains(tail);
    CommandResult exported = cluster.keel("orphans", "export", tail);
    assertThat(exported.lines()).containsExactly("a\ta2", "a\ta3");
    produce(exported.stdout());
    assertThat(cluster.keel("orphans", "discard", tail).lines())
        .containsExactly("Discarded 2 records.");
    assertThat(cluster.keel("orphans", "export", tail).sentence(1)).contains(tail);
    assertThat(cluster.keel("consume", "arrivals", "--max", "4").lines())
        .containsExactly("a\ta1", "a\ta4", "a\ta2", "a\ta3");
  }

  private JsonNode statusOverHttp() {
    URI uri = URI.create("http://" + cluster.brokers().get(2).http() + "/v1/cluster");
    return Unchecked.get(
        () -> {
          try (var body = uri.toURL().openStream()) {
            return new ObjectMapper().readTree(body);
          }
        });
  }

  private void produce(String lines) {
    CommandResult ran = cluster.launch("produce", "arrivals").type(lines.getBytes(UTF_8)).finish();
    assertThat(ran.status()).as(ran.stderr()).isZero();
  }

  private void await(BooleanSupplier condition) {
    assertThat(Deadline.after(TestProcess.PATIENCE).await(condition)).as(cluster::logs).isTrue();
  }
}
