package dev.keel.lab.cluster.process.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.KeelClient;
import dev.keel.client.Start;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.HttpScript;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * The console in a real browser, on the cluster of {@code keel dev --demo}. Screenshots go to
 * {@code lab/target/screenshots}.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleIT {
  private static final String FIRST_COLUMN = "tbody td:first-child";

  private static final DevClusterFixture CLUSTER = DevClusterFixture.startDemo();
  private static final Browser BROWSER = new Browser(CLUSTER.sandbox());
  private static final String ORIGIN = "http://" + CLUSTER.brokers().getFirst().http();

  private final HttpScript httpScript = new HttpScript(CLUSTER.brokers());

  @AfterAll
  static void close() {
    try (CLUSTER) {
      BROWSER.close();
    }
  }

  @Test
  @Order(1)
  void aBrokersAddressOpensTheOverviewWhichLoadsNothingFromElsewhere() {
    BROWSER.open(ORIGIN);

    BROWSER.awaitText(".notice", "The cluster is healthy");
    assertThat(BROWSER.texts(".broker-row strong"))
        .containsExactly("broker-0", "broker-1", "broker-2");
    assertThat(BROWSER.texts(".ring g")).hasSize(64);
    BROWSER.awaitText(FIRST_COLUMN, "vessel-positions");
    BROWSER.awaitText(FIRST_COLUMN, "port-fees");
    BROWSER.saveScreenshot("overview");
    assertThat(
            BROWSER.run(
                "return [...new Set(performance.getEntriesByType('resource').map(e => new URL(e.name).origin))]"))
        .isEqualTo(List.of(ORIGIN));
    assertThat(scriptErrors()).isEmpty();
  }

  @Test
  @Order(2)
  void theTailShowsMarkupAsText() {
    String records = "POST " + httpScript.topic("markup", 1) + "/records";
    String markup = "<img src=x onerror=alert(1)><script>alert(2)</script>";
    BROWSER.open(ORIGIN + "/console/#/topics/markup?tab=records");
    BROWSER.awaitText("main .badge", "Live");

    var record = Map.of("key", "<b>key</b>", "value", markup, "headers", Map.of(markup, markup));
    httpScript.ask(records, Map.of("records", List.of(record))).ok();
    BROWSER.click("<b>key</b>");
    BROWSER.awaitText("main .badge", "Paused");

    assertThat(BROWSER.texts(".record[open] .value")).containsExactly(markup);
    assertThat(BROWSER.texts(".record dt")).contains("Header " + markup);
    assertThat(BROWSER.texts("main img, main script, main b")).isEmpty();

    httpScript
        .ask(records, Map.of("records", List.of(Map.of("key", "k", "valueBase64", "/wA="))))
        .ok();
    BROWSER.click("Earliest");
    BROWSER.await(".record .value", List.of(markup, "base64/wA=")::equals);
    var headers = List.of(Map.of("name", "t", "valueBase64", "/w=="), Map.of("name", "t"));
    var deletion = Map.of("key", "sunk", "tombstone", true, "eventTime", 0, "headerList", headers);
    var undatable = Map.of("key", "k", "value", "late", "eventTime", Long.MAX_VALUE);
    httpScript.ask(records, Map.of("records", List.of(deletion, undatable))).ok();
    BROWSER.click("Next");
    BROWSER.await(".record .value", List.of("tombstone", "late")::equals);
    BROWSER.click("sunk");
    assertThat(BROWSER.texts(".record[open] dd"))
        .endsWith("1970-01-01T00:00:00.000Z", "sunk", "tombstone", "base64/w==", "null");
    BROWSER.saveScreenshot("records");
    assertThat(scriptErrors()).isEmpty();
    assertThat(
            BROWSER.run("try { document.body.innerHTML = '<i>' } catch (e) { return e.message }"))
        .asString()
        .contains("TrustedHTML");
    assertThat(scriptErrors()).isNotEmpty();
  }

  @Test
  @Order(2)
  void theLongestNameHidesNoColumnAndOpensItsTopic() {
    String name = "_long" + "x".repeat(244);
    String path = httpScript.topic(name, 1);
    BROWSER.open(ORIGIN + "/console/#/topics");
    BROWSER.awaitText(FIRST_COLUMN, name);

    assertThat(
            BROWSER.run(
                "const e = document.querySelector('.scroller'); return e.scrollWidth - e.clientWidth"))
        .isEqualTo(0L);
    BROWSER.click(name);
    BROWSER.awaitText("h1", name);
    assertThat(scriptErrors()).isEmpty();

    BROWSER.open(ORIGIN);
    httpScript.ask("DELETE " + path).ok();
  }

  @Test
  @Order(3)
  void topicsAreSearchedAndPaged() {
    List<String> names = IntStream.range(100, 160).mapToObj(i -> "fleet-" + i).toList();
    names.stream()
        .map(name -> httpScript.begin("PUT /v1/topics/" + name, ""))
        .toList()
        .forEach(answer -> answer.join().ok());
    BROWSER.open(ORIGIN + "/console/#/topics");

    BROWSER.type("FLEET");
    BROWSER.await(FIRST_COLUMN, names.subList(0, 50)::equals);
    BROWSER.click("Next");
    BROWSER.await(FIRST_COLUMN, names.subList(50, 60)::equals);
    BROWSER.awaitText(".pager", "60 of 60");
    BROWSER.click("Previous");
    BROWSER.await(FIRST_COLUMN, names.subList(0, 50)::equals);
    assertThat(scriptErrors()).isEmpty();
  }

  @Test
  @Order(4)
  void aGroupShowsItsMembersAndCoordinator() {
    BROWSER.open(ORIGIN + "/console/#/topics/port-calls?tab=groups");
    assertThat(BROWSER.await(FIRST_COLUMN, groups -> groups.size() >= 2))
        .containsExactlyInAnyOrder("port-fees", "maintenance");

    BROWSER.click("port-fees");
    BROWSER.await(".share a", Collections.nCopies(3, "port-calls")::equals);
    BROWSER.await(
        ".stat .value",
        values ->
            values.contains(
                httpScript.ask("GET /v1/groups/port-fees").ok().get("coordinator").asText()));
    BROWSER.saveScreenshot("group");
    assertThat(scriptErrors()).isEmpty();
  }

  @Test
  @Order(5)
  void theDemosLinkShowsARangeSplit() {
    String link = ORIGIN + "/console/#/topics/vessel-positions";
    assertThat(CLUSTER.dev().printed()).contains(link);
    BROWSER.open(link);

    BROWSER.await("[role=img] .split", markers -> !markers.isEmpty());
    BROWSER.await(".cells rect[fill]", cells -> !cells.isEmpty());
    BROWSER.await(FIRST_COLUMN, ranges -> ranges.size() > 1);
    BROWSER.saveScreenshot("key-space");
    assertThat(scriptErrors()).isEmpty();
  }

  @Test
  @Order(6)
  void aGroupWhoseMemberDoesNotCommitIsShownAsStalled() {
    try (KeelClient keel = KeelClient.connect(CLUSTER.servers())) {
      GroupConsumer idle = keel.join("idle", List.of("port-calls"), Start.EARLIEST).join();
      BROWSER.open(ORIGIN + "/console/#/groups/idle");
      BROWSER.awaitText(".notice", "oldest uncommitted record has not changed");
      BROWSER.saveScreenshot("stalled-group");

      idle.leave().join();
      BROWSER.awaitText(".notice", "has no members");
    }
    assertThat(scriptErrors()).isEmpty();
  }

  @Test
  @Order(7)
  void aPageFromElsewhereCannotDriveAnyListener() {
    String topic = httpScript.topic("cross-site", 1);
    String post =
        """
        const body = JSON.stringify({records: [{key: "k", value: location.hostname}]});
        return fetch(arguments[0], {method: "POST", mode: "no-cors", body})
          .then(() => "answered", () => "dropped");
        """;
    String records = topic + "/records";
    List<String> others =
        List.of(CLUSTER.brokers().getFirst().address(), CLUSTER.grpc(0), CLUSTER.kafka(0));

    BROWSER.open(ORIGIN.replace("127.0.0.1", "localhost") + "/health/live");
    assertThat(BROWSER.run(post, ORIGIN + records)).isEqualTo("answered");
    assertThat(others)
        .allSatisfy(other -> assertThat(BROWSER.run(post, "http://" + other)).isEqualTo("dropped"));
    // Chromium resolves this name to loopback, as an attacker's DNS server would after rebinding.
    BROWSER.open(ORIGIN.replace("127.0.0.1", "rebound.localhost") + "/v1/topics");
    BROWSER.awaitText("body", "no other host name");
    assertThat(BROWSER.run(post, records)).isEqualTo("answered");
    BROWSER.open(ORIGIN + "/health/live");
    BROWSER.run(post, records);

    assertThat(httpScript.readAll(topic, "earliest"))
        .map(record -> record.get("value").asText())
        .containsExactly("127.0.0.1");
    assertThat(BROWSER.takeErrors()).anyMatch(error -> error.contains("403"));
  }

  @Test
  @Order(8)
  void aKilledBrokerIsShownAndSoIsTheLossOfTheConsolesOwn() {
    CLUSTER.kill(2);
    BROWSER.open(ORIGIN + "/console/#/");
    BROWSER.awaitText(".notice", "Brokers that are down: broker-2");
    BROWSER.awaitText(".zone h3", "2 of 3 up");
    BROWSER.saveScreenshot("broker-down");

    CLUSTER.kill(0);
    BROWSER.awaitText("[role=alert]", "does not answer");
    assertThat(scriptErrors()).isEmpty();
  }

  /** A busy cluster may refuse a request, which the console retries. */
  private static List<String> scriptErrors() {
    return BROWSER.takeErrors().stream()
        .filter(error -> !error.startsWith(ORIGIN + "/v1/"))
        .toList();
  }
}
