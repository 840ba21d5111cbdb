package dev.keel.lab.cluster.process.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.broker.BrokerCommand;
import dev.keel.lab.benchmark.fleet.PortBlock;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers started one by one, as on real hosts. */
class BrokerCommandIT {
  @AutoClose private final Sandbox sandbox = new Sandbox();

  @Test
  void brokersSetUpByFlagsTheEnvironmentAndAFileFormACluster() throws IOException {
    listening(broker("a", address(0), address(0)));
    assertThat(keel("topic", "list").sentence(1)).contains("init");
    assertThat(keel("cluster", "init", "--wait", "0").sentence(1)).contains("Only 1 of the 3");

    String wildcard = "0.0.0.0:" + sandbox.ports().port(2);
    var exposed = Map.of("KEEL_DATA", "b", "KEEL_LISTEN", wildcard, "KEEL_SEEDS", address(0));
    assertThat(sandbox.keel(exposed, "broker").finish().sentence(2))
        .contains(wildcard, "--insecure");
    assertThat(sandbox.directory().resolve("b")).doesNotExist();
    listening(sandbox.keel(exposed, "broker", "--insecure"));
    Files.write(
        sandbox.directory().resolve("c.conf"),
        List.of(
            "data=c",
            "listen=" + address(4),
            "seeds=" + address(0),
            "id=file",
            "http=" + address(5)));
    listening(
        sandbox.keel(
            Map.of("KEEL_ID", "environment", "KEEL_HTTP", address(6)),
            "broker",
            "--config",
            "c.conf",
            "--http",
            address(7)));

    var cluster =
        keel("cluster", "init", "--vnodes", "8", "--max-record-size", "2KiB", "--json").json();
    assertThat(cluster.get("serving").asBoolean()).isTrue();
    assertThat(cluster.get("vnodes")).hasSize(8);
    assertThat(cluster.get("maxRecordBytes").asInt()).isEqualTo(2048);
    assertThat(cluster.get("brokers").findValuesAsText("id"))
        .containsExactly(address(0), address(2), "environment");
    assertThat(cluster.get("brokers").findValuesAsText("http"))
        .containsExactly(address(1), address(3), address(7));
    assertThat(keel("topic", "create", "t").status()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aStartOnAPortInUseDoesNotHarmTheNextOnAnother(int taken) throws IOException {
    try (var squatter = PortBlock.listen(sandbox.ports().port(taken))) {
      assertThat(broker("a", address(0), address(0)).finish().sentence(1))
          .contains(":" + squatter.getLocalPort(), "in use");
    }
    assertThat(listening(broker("a", address(2), address(2))).stop("TERM").status()).isZero();
  }

  @Test
  void aDirectoryServesOneBrokerOnly() {
    TestProcess first = listening(broker("a", address(0), address(0)));
    assertThat(broker("a", address(2), address(0)).finish().sentence(1)).contains("in use");

    first.stop("TERM");
    assertThat(broker("a", address(2), address(0)).finish().sentence(1))
        .contains("belongs to broker " + address(0));
  }

  @Test
  void aDirectoryOfAnotherClusterIsRefused() {
    try (DevClusterFixture ours = DevClusterFixture.start();
        DevClusterFixture theirs = DevClusterFixture.start()) {
      theirs.dev().stop("TERM");
      String data = theirs.brokers().getFirst().data().toString();

      CommandResult stray =
          sandbox
              .keel(
                  "broker",
                  "--id",
                  "broker-0",
                  "--data",
                  data,
                  "--listen",
                  address(0),
                  "--seeds",
                  ours.servers())
              .finish();

      assertThat(stray.status()).isEqualTo(1);
      assertThat(stray.stderr().lines().toList().getLast())
          .contains("cluster")
          .doesNotContain("Exception");
      assertThat(
              ours.keel("cluster", "status", "--json")
                  .json()
                  .get("brokers")
                  .findValuesAsText("address"))
          .containsExactly(ours.servers().split(","));
    }
  }

  @Test
  void aFileThatIsMissingOrMisspeltIsBadUsage() throws IOException {
    assertThat(sandbox.keel("broker", "--config", "f").finish().sentence(2))
        .contains("cannot be read");

    Files.writeString(sandbox.directory().resolve("f"), "lisen=" + address(0));
    assertThat(sandbox.keel("broker", "--config", "f").finish().sentence(2)).contains("'lisen'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"broker --data a --listen HERE --seeds HERE", "produce t", "consume t"})
  void aTemporaryDirectoryThatCannotHoldTheZstdLibraryIsNamed(String line) {
    List<String> command = new ArrayList<>(List.of(Sandbox.KEEL.toString()));
    command.addAll(List.of(line.replace("HERE", address(0)).split(" ")));

    TestProcess keel = sandbox.start(Map.of("KEEL_JAVA_OPTS", "-Djava.io.tmpdir=/proc"), command);

    assertThat(keel.finish().sentence(1)).contains("in /proc", "-Djava.io.tmpdir");
  }

  private TestProcess broker(String data, String listen, String seeds) {
    return sandbox.keel("broker", "--data", data, "--listen", listen, "--seeds", seeds);
  }

  private static TestProcess listening(TestProcess broker) {
    return broker.awaitOutput(BrokerCommand.LISTENING);
  }

  private CommandResult keel(String... arguments) {
    return sandbox.keel(Map.of("KEEL_SERVER", address(0)), arguments).finish();
  }

  private String address(int index) {
    return sandbox.ports().address(index);
  }
}
