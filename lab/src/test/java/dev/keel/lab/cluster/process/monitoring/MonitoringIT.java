package dev.keel.lab.cluster.process.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The shipped alert rules and dashboard, against real brokers and a real Prometheus. */
class MonitoringIT {
  private static final Path RULES = PrometheusServer.DEPLOY.resolve("prometheus");

  @Test
  void promtoolFindsThatEachAlertFiresOnItsFaultAlone() throws IOException {
    try (Sandbox sandbox = new Sandbox()) {
      assertAccepted(promtool(sandbox, "check", "config", RULES + "/prometheus.yml"));
      assertAccepted(promtool(sandbox, "test", "rules", RULES + "/alerts-test.yml"));
    }
    assertThat(find("alertname=\"(\\w+)", Files.readString(RULES.resolve("alerts-test.yml"))))
        .isEqualTo(find("alert: (\\w+)", Files.readString(RULES.resolve("alerts.yml"))));
  }

  @Test
  void aKilledBrokerRaisesAlertsAndIsExplainedInTheLogs() throws IOException {
    try (DevClusterFixture cluster = DevClusterFixture.start()) {
      PrometheusServer prometheus = new PrometheusServer(cluster);
      cluster.keel("topic", "create", "arrivals").lines();
      cluster.launch("produce", "arrivals").type("a\t1\nb\t2\n".getBytes(UTF_8)).finish().lines();
      cluster.keel("consume", "arrivals", "--group", "billing", "--max", "1").lines();

      prometheus.await("sum(up) == 3 and sum(keel_produced_records_total) >= 2");
      prometheus.await("keel_group_lag_records{group='billing'} == 1");
      prometheus.await("absent(ALERTS{alertname=~'KeelBrokerDown|KeelUnderReplicated'})");
      assertThatRulesAndDashboardUseRealSeries(prometheus);
      String scrape = PrometheusServer.get(cluster.brokers().getFirst().http() + "/metrics");
      assertAccepted(promtool(cluster.sandbox(), "check", "metrics").type(scrape.getBytes(UTF_8)));

      cluster.kill(2);

      prometheus.await(
          "ALERTS{alertstate='firing',alertname='KeelBrokerDown',instance='%s'}"
              .formatted(cluster.brokers().get(2).http()));
      prometheus.await("ALERTS{alertstate='firing',alertname='KeelUnderReplicated'}");
      awaitLog(cluster, "Broker broker-2 is suspected");
      awaitLog(cluster, "Broker broker-2 is down");

      cluster.restart(2);

      prometheus.await(
          "sum(up) == 3 and absent(ALERTS{alertname=~'KeelBrokerDown|KeelUnderReplicated'})");
      awaitLog(cluster, "Broker broker-2 is back");
    }
  }

  private static void assertThatRulesAndDashboardUseRealSeries(PrometheusServer prometheus)
      throws IOException {
    find("(keel_\\w+(?:\\{.*?})?)", Files.readString(RULES.resolve("alerts.yml")))
        .forEach(prometheus::await);
    JsonNode dashboard =
        new ObjectMapper().readTree(PrometheusServer.DEPLOY.resolve("grafana/keel.json").toFile());
    assertThat(dashboard.findValuesAsText("expr"))
        .isNotEmpty()
        .allSatisfy(
            query ->
                prometheus.await(query.replace("$job", "keel").replace("$__rate_interval", "1m")));
  }

  private static void awaitLog(DevClusterFixture cluster, String text) {
    assertThat(Deadline.after(TestProcess.PATIENCE).await(() -> cluster.logs().contains(text)))
        .as("a broker logs '%s'", text)
        .isTrue();
  }

  private static TestProcess promtool(Sandbox sandbox, String... arguments) {
    return sandbox.start(
        Map.of(), Stream.concat(Stream.of("promtool"), Stream.of(arguments)).toList());
  }

  private static void assertAccepted(TestProcess promtool) {
    assertThat(promtool.finish().status()).as(promtool.printed()).isZero();
  }

  private static List<String> find(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
