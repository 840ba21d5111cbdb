package dev.keel.lab.cluster.process.disks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.cli.terminal.Deadline;
import dev.keel.client.KeelClient;
import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.Header;
import dev.keel.common.NewRecord;
import dev.keel.lab.benchmark.fleet.Folders;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator gives up the only broker that has some acknowledged records, and it returns. */
class OrphanCommandsIT {
  private static final List<NewRecord> ORPHANS =
      List.of(
          new NewRecord(Bytes.utf8("a"), Bytes.wrap(new byte[] {'\n', -1, '\t', 0}), Map.of()),
          NewRecord.tombstoneOf(Bytes.utf8("a\tb"))
              .withEventTime(1)
              .withHeaderList(List.of(Header.of("currency", "EUR"), new Header("currency", null))));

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
    publish(ORPHANS.get(0));
    publish(ORPHANS.get(1));
    cluster.kill(1);
    cluster.kill(0);
    Folders.delete(restored);
    Folders.copy(backup, restored);

    cluster.restart(0);
    cluster.restart(2);
    String absent = cluster.brokers().get(1).id();
    await(() -> cluster.keel("cluster", "give-up", absent, "--accept-loss").status() == 0);
    cluster.awaitServing();
    produce("a\ta4\n");

    cluster.restart(1);

    await(() -> cluster.keel("cluster", "status").stdout().contains("ORPHANED TAIL"));
    cluster.awaitServing();
    JsonNode status = statusOverHttp();
    assertThat(status.get("orphanedRecords").asInt()).isEqualTo(2);
    String tail = status.get("orphanedTails").get(0).get("name").asText();
    assertThat(cluster.keel("cluster", "status").stdout()).contains(tail);
    assertThat(cluster.keel("orphans", "export", tail).sentence(1)).contains("--json");
    assertThat(cluster.keel("orphans", "export", tail, "--json").lines()).hasSize(2);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(cluster.keel("orphans", "republish", tail).lines())
          .containsExactly("Stored 2 records.");
    }
    assertThat(cluster.keel("orphans", "discard", tail).lines())
        .containsExactly("Discarded 2 records.");
    assertThat(cluster.keel("orphans", "export", tail).sentence(1)).contains(tail);
    produce("a\tend\n");
    assertThat(readAll())
        .containsExactly(plain("a1"), plain("a4"), ORPHANS.get(0), ORPHANS.get(1), plain("end"));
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

  private void publish(NewRecord record) {
    try (KeelClient client = connect();
        Producer producer = client.producer()) {
      producer.send("arrivals", record).join();
    }
  }

  private List<NewRecord> readAll() {
    List<NewRecord> all = new ArrayList<>();
    try (KeelClient client = connect();
        Reader reader = client.read("arrivals", Start.EARLIEST).join()) {
      while (all.isEmpty() || !all.getLast().value().equals(Bytes.utf8("end"))) {
        reader
            .poll(10, TestProcess.PATIENCE)
            .join()
            .records()
            .forEach(record -> all.add(record.toNewRecord()));
      }
    }
    return all;
  }

  private KeelClient connect() {
    return KeelClient.connect(cluster.servers());
  }

  private static NewRecord plain(String value) {
    return new NewRecord(Bytes.utf8("a"), Bytes.utf8(value), Map.of());
  }

  private void produce(String lines) {
    CommandResult ran = cluster.launch("produce", "arrivals").type(lines.getBytes(UTF_8)).finish();
    assertThat(ran.status()).as(ran.stderr()).isZero();
  }

  private void await(BooleanSupplier condition) {
    assertThat(Deadline.after(TestProcess.PATIENCE).await(condition)).as(cluster::logs).isTrue();
  }
}
