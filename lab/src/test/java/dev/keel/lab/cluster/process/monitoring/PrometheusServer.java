package dev.keel.lab.cluster.process.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A real Prometheus that scrapes a cluster every second, with the shipped alert rules. */
final class PrometheusServer {
  static final Path DEPLOY = Path.of(System.getProperty("keel.home"), "deploy");

  private final String address;

  /** The rules lose their {@code for} delays, which {@code promtool} tests in simulated time. */
  PrometheusServer(DevClusterFixture cluster) throws IOException {
    Sandbox sandbox = cluster.sandbox();
    address = sandbox.ports().address(18);
    Files.writeString(
        sandbox.directory().resolve("alerts.yml"),
        Files.readString(DEPLOY.resolve("prometheus/alerts.yml"))
            .replaceAll("(?m)^ +for: .*$", ""));
    String targets =
        cluster.brokers().stream().map(DevClusterFixture.Broker::http).toList().toString();
    Files.writeString(
        sandbox.directory().resolve("prometheus.yml"),
        Files.readString(DEPLOY.resolve("prometheus/prometheus.yml"))
            .replace("15s", "1s")
            .replaceAll("targets: .*", "targets: " + targets));
    sandbox
        .start(
            Map.of(),
            List.of(
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=tsdb",
                "--web.listen-address=" + address))
        .awaitOutput("Server is ready");
  }

  /** Waits until a query has a result. */
  void await(String query) {
    String url = address + "/api/v1/query?query=" + URLEncoder.encode(query, UTF_8);
    assertThat(
            Deadline.after(TestProcess.PATIENCE)
                .await(
                    () -> {
                      JsonNode answer = Unchecked.get(() -> new ObjectMapper().readTree(get(url)));
                      return !answer.at("/data/result").isEmpty();
                    }))
        .as("%s has a result", query)
        .isTrue();
  }

  static String get(String url) throws IOException {
    try (InputStream body = URI.create("http://" + url).toURL().openStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
