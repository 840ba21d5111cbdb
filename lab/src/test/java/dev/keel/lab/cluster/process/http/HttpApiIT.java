package dev.keel.lab.cluster.process.http;

import static dev.keel.lab.cluster.process.fixture.HttpScript.assertNumbered;
import static dev.keel.lab.cluster.process.fixture.HttpScript.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.HttpScript;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Topics and records over HTTP, on real brokers. */
class HttpApiIT {
  @AutoClose private static final DevClusterFixture CLUSTER = DevClusterFixture.start();

  private final HttpScript httpScript = new HttpScript(CLUSTER.brokers());

  @Test
  void aPutChangesOnlyTheSettingsThatItNames() {
    httpScript.ask("PUT /v1/topics/settings", Map.of("minRanges", 2, "retentionMs", 60_000)).ok();
    httpScript.ask("PUT /v1/topics/settings", Map.of("segmentBytes", 4096)).ok();

    for (JsonNode topic :
        List.of(
            httpScript.ask("PUT /v1/topics/settings", "{}").ok(),
            httpScript.ask("PUT /v1/topics/settings").ok(),
            httpScript.ask("GET /v1/topics/settings").ok())) {
      assertThat(topic.get("retentionMs").asInt()).isEqualTo(60_000);
      assertThat(topic.get("segmentBytes").asInt()).isEqualTo(4096);
      assertThat(topic.get("ranges")).hasSize(2);
    }
  }

  @Test
  void aCursorResumesExactlyAcrossASplitAndAMerge() {
    String topic = httpScript.topic("lineage", 1);
    httpScript.publish(topic, 0, 100);
    JsonNode first = httpScript.ask("GET " + topic + "/records?max=30").ok();

    assertThat(httpScript.ask("POST " + topic + "/split", Map.of("key", "k1")).ok().get("ranges"))
        .hasSize(2);
    httpScript.publish(topic, 100, 200);
    assertThat(httpScript.ask("POST " + topic + "/merge", Map.of("key", "k1")).ok().get("ranges"))
        .hasSize(1);
    httpScript.publish(topic, 200, 300);

    assertNumbered(httpScript.readAll(topic, first.get("cursor").asText()), 30, 300);
    assertNumbered(httpScript.readAll(topic, "2020-01-01T01:00:00+01:00"), 0, 300);
  }

  @Test
  void aRevivalMustAcceptTheLossAndBeNeeded() {
    String revive = "POST " + httpScript.topic("sound", 1) + "/revive";

    assertThat(httpScript.ask(revive, Map.of()).status()).isEqualTo(400);
    assertThat(httpScript.ask(revive, Map.of("acceptLoss", true)).status()).isEqualTo(409);
  }

  @Test
  void aWaitingReadGetsWhatIsPublishedAfterTheLatest() {
    String topic = httpScript.topic("tail", 2);
    httpScript.publish(topic, 0, 10);
    String latest =
        httpScript.ask("GET " + topic + "/records?from=latest").ok().get("cursor").asText();
    var waiting = httpScript.begin("GET " + topic + "/records?waitMs=30000&from=" + latest, "");

    httpScript.publish(topic, 10, 11);

    assertThat(waiting.join().ok().findValuesAsText("value")).containsExactly("10");
  }

  @Test
  void aNamedResendIsStoredOnceWhicheverBrokerTakesIt() {
    String topic = httpScript.topic("named", 2);
    var request = Map.of("producer", "feed", "sequence", 0, "records", numbered(0, 50));

    for (int resend = 0; resend < 3; resend++) {
      assertThat(httpScript.ask("POST " + topic + "/records", request).ok().get("count").asInt())
          .isEqualTo(50);
      httpScript.ask("POST " + topic + "/split", Map.of("key", "k" + resend)).ok();
    }
    httpScript
        .ask(
            "POST " + topic + "/records",
            Map.of("producer", "feed", "sequence", 40, "records", numbered(40, 80)))
        .ok();

    assertNumbered(httpScript.readAll(topic, "earliest"), 0, 80);
  }

  @Test
  void bytesComeBackAsTextOnlyIfTheyAreText() {
    String topic = httpScript.topic("bytes", 1);
    var sent = Map.of("keyBase64", "w6k=", "valueBase64", "/wA=", "headers", Map.of("ship", "⛵"));
    httpScript.ask("POST " + topic + "/records", Map.of("records", List.of(sent))).ok();

    JsonNode record = httpScript.readAll(topic, "earliest").getFirst();

    assertThat(record.fieldNames())
        .toIterable()
        .containsExactly("topic", "id", "timestamp", "key", "valueBase64", "headers", "headerList");
    assertThat(record.get("key").asText()).isEqualTo("é");
    assertThat(record.get("valueBase64").asText()).isEqualTo("/wA=");
    assertThat(record.at("/headers/ship").asText()).isEqualTo("⛵");
  }

  @Test
  void theLargestRecordsFitInAnySpellingAndAnAnswerHoldsOnlyAFew() {
    String topic = httpScript.topic("large", 8);
    String value = "\0".repeat((1 << 20) - 2);
    for (int i = 10; i < 22; i++) {
      httpScript
          .ask(
              "POST " + topic + "/records",
              Map.of("records", List.of(Map.of("key", "" + i, "value", value))))
          .ok();
    }

    assertThat(httpScript.ask("GET " + topic + "/records").ok().get("records").size())
        .isBetween(1, 5);
    assertThat(
            httpScript.readAll(topic, "earliest").stream()
                .map(record -> record.get("value").asText().equals(value)))
        .hasSize(12)
        .containsOnly(true);
  }

  @Test
  void anExpiredCursorCarriesOnOnlyWhenAskedTo() {
    httpScript.ask("PUT /v1/topics/brief", Map.of("retentionBytes", 4096)).ok();
    String topic = "/v1/topics/brief";
    String read =
        "GET "
            + topic
            + "/records?from="
            + httpScript.ask("GET " + topic + "/records").ok().get("cursor").asText();

    Deadline.after(Duration.ofMinutes(1))
        .await(
            () -> {
              httpScript.publish(topic, 0, 200);
              return httpScript.ask(read).status() != 200;
            });

    assertThat(httpScript.ask(read).problem()).isEqualTo("410 CURSOR_EXPIRED refused");
    httpScript.ask("PUT " + topic, Map.of("retentionBytes", 0)).ok();
    httpScript.publish(topic, 0, 1);
    assertThat(httpScript.ask(read + "&skipExpired=true").ok().get("records")).isNotEmpty();
  }

  @Test
  void aTopicMadeAgainIsEmptyAndRefusesItsOldCursors() {
    String topic = httpScript.topic("again", 1);
    httpScript.publish(topic, 0, 10);
    String cursor = httpScript.ask("GET " + topic + "/records").ok().get("cursor").asText();
    assertThat(httpScript.ask("GET /v1/topics").ok().get("topics"))
        .extracting(JsonNode::asText)
        .contains("again");

    httpScript.ask("DELETE " + topic).ok();
    assertThat(httpScript.ask("GET /v1/topics").ok().get("topics"))
        .extracting(JsonNode::asText)
        .doesNotContain("again");
    httpScript.topic("again", 1);
    for (int i = 10; i < 13; i++) {
      httpScript.publish(topic, i, i + 1);
    }

    assertNumbered(httpScript.readAll(topic, "earliest"), 10, 13);
    assertThat(httpScript.ask("GET " + topic + "/records?from=" + cursor).problem())
        .isEqualTo("400 INVALID_CURSOR refused");
  }

  @Test
  void theClusterIsReadyAndShowsItsBrokers() {
    JsonNode cluster = httpScript.ask("GET /v1/cluster").ok();

    assertThat(cluster.get("brokers").findValuesAsText("id"))
        .containsExactlyInAnyOrderElementsOf(
            CLUSTER.brokers().stream().map(DevClusterFixture.Broker::id).toList());
    assertThat(cluster.get("vnodes")).isNotEmpty().allMatch(vnode -> vnode.has("leader"));
    assertThat(cluster.get("underReplicated").isInt()).isTrue();
    CLUSTER.brokers().forEach(each -> httpScript.ask("GET /health/ready").ok());
  }
}
