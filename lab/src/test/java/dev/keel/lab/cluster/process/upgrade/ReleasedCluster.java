package dev.keel.lab.cluster.process.upgrade;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.github.luben.zstd.ZstdInputStream;
import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.cluster.process.access.HttpCaller;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Today's brokers, on directories that {@code formats/clusters/make.py} took from a release. */
final class ReleasedCluster {
  static final List<String> BROKERS = List.of("alpha", "beta", "gamma");
  private static final Duration DOWNTIME = Duration.ofMinutes(5);
  private static final JsonMapper JSON = new JsonMapper();

  private final Sandbox sandbox;
  private final JsonNode expected;
  private final long clockOffsetMillis;
  private final List<TestProcess> started = new ArrayList<>();
  private final TestProcess[] running = new TestProcess[BROKERS.size()];

  ReleasedCluster(Sandbox sandbox, String name) throws IOException {
    this.sandbox = sandbox;
    Path archive =
        Path.of(System.getProperty("keel.home"), "formats", "clusters", name + ".tar.zst");
    try (InputStream tar = new ZstdInputStream(Files.newInputStream(archive))) {
      Files.copy(tar, sandbox.directory().resolve("pinned.tar"));
    }
    assertThat(sandbox.start(Map.of(), List.of("tar", "-xf", "pinned.tar")).finish().status())
        .isZero();
    expected = JSON.readTree(sandbox.directory().resolve("expected.json").toFile());
    // A producer's name is remembered only for a day, so the brokers live in the archive's time.
    clockOffsetMillis =
        expected.get("endedAtMillis").asLong() + DOWNTIME.toMillis() - System.currentTimeMillis();
  }

  /** What the release's clients sent, and were told. */
  JsonNode expected(String part) {
    return expected.required(part);
  }

  void startAll() {
    IntStream.range(0, BROKERS.size()).forEach(this::start);
    awaitFullyReplicated();
  }

  void kill(int broker) {
    running[broker].handle().destroyForcibly();
    running[broker].awaitExit();
  }

  HttpCaller as(String secret) {
    return new HttpCaller(sandbox.ports().address(1), secret);
  }

  HttpCaller operator() {
    Path file = sandbox.directory().resolve("bootstrap.token");
    return as(Unchecked.get(() -> Files.readString(file)).strip());
  }

  int kafkaPort(int broker) {
    return sandbox.ports().port(3 * broker + 2);
  }

  void awaitFullyReplicated() {
    await("the cluster is fully replicated", this::isFullyReplicated);
  }

  void await(String what, BooleanSupplier condition) {
    assertThat(Deadline.after(TestProcess.PATIENCE).await(condition))
        .as(() -> what + "\n" + started.stream().map(TestProcess::printed).collect(joining("\n")))
        .isTrue();
  }

  private boolean isFullyReplicated() {
    try {
      JsonNode status = JSON.readTree(operator().send("GET /v1/cluster", "").body());
      return status.path("brokers").size() == BROKERS.size()
          && status.path("underReplicated").asInt(-1) == 0
          && status.path("problems").isEmpty();
    } catch (IOException | AssertionError notListening) {
      return false;
    }
  }

  private void start(int broker) {
    String seeds =
        IntStream.range(0, BROKERS.size())
            .mapToObj(each -> sandbox.ports().address(3 * each))
            .collect(joining(","));
    running[broker] =
        sandbox.keel(
            Map.of("KEEL_JAVA_OPTS", "-Dkeel.clockOffsetMillis=" + clockOffsetMillis),
            "broker",
            "--id=" + BROKERS.get(broker),
            "--data=" + BROKERS.get(broker),
            "--listen=" + sandbox.ports().address(3 * broker),
            "--kafka=127.0.0.1:" + kafkaPort(broker),
            "--seeds=" + seeds,
            "--bootstrap-token-file=bootstrap.token");
    started.add(running[broker]);
  }
}
