package dev.keel.lab.http;

import static dev.keel.lab.http.Script.assertNumbered;
import static dev.keel.lab.http.Script.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.process.DevCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Topics and records over HTTP, on real brokers. */
class HttpApiIT {
  @AutoClose private static final DevCluster CLUSTER = DevCluster.start();

  private final Script script = new Script(CLUSTER.brokers());

  @Test
  void aPutChangesOnlyTheSettingsThatItNames() {
    script.ask("PUT /v1/topics/settings", Map.of("minRanges", 2, "retentionMs", 60_000)).ok();
    script.ask("PUT /v1/topics/settings", Map.of("segmentBytes", 4096)).ok();

    for (JsonNode topic :
        List.of(
            script.ask("PUT /v1/topics/settings", "{}").ok(),
            script.ask("PUT /v1/topics/settings").ok(),
            script.ask("GET /v1/topics/settings").ok())) {
      assertThat(topic.get("retentionMs").asInt()).isEqualTo(60_000);
      assertThat(topic.get("segmentBytes").asInt()).isEqualTo(4096);
      assertThat(topic.get("ranges")).hasSize(2);
    }
  }

  @Test
  void aCursorResumesExactlyAcrossASplitAndAMerge() {
    String topic = script.topic("lineage", 1);
    script.publish(topic, 0, 100);
    JsonNode first = script.ask("GET " + topic + "/records?max=30").ok();

    assertThat(script.ask("POST " + topic + "/split", Map.of("key", "k1")).ok().get("ranges"))
        .hasSize(2);
    script.publish(topic, 100, 200);
    assertThat(script.ask("POST " + topic + "/merge", Map.of("key", "k1")).ok().get("ranges"))
        .hasSize(1);
    script.publish(topic, 200, 300);

    assertNumbered(script.readAll(topic, first.get("cursor").asText()), 30, 300);
    assertNumbered(script.readAll(topic, "2020-01-01T01:00:00+01:00"), 0, 300);
  }

  @Test
  void aRevivalMustAcceptTheLossAndBeNeeded() {
    String revive = "POST " + script.topic("sound", 1) + "/revive";

    assertThat(script.ask(revive, Map.of()).status()).isEqualTo(400);
    assertThat(script.ask(revive, Map.of("acceptLoss", true)).status()).isEqualTo(409);
  }

  @Test
  void aWaitingReadGetsWhatIsPublishedAfterTheLatest() {
    String topic = script.topic("tail", 2);
    script.publish(topic, 0, 10);
    String latest = script.ask("GET " + topic + "/records?from=latest").ok().get("cursor").asText();
    var waiting = script.begin("GET " + topic + "/records?waitMs=30000&from=" + latest, "");

    script.publish(topic, 10, 11);

    assertThat(waiting.join().ok().findValuesAsText("value")).containsExactly("10");
  }

  @Test
  void aNamedResendIsStoredOnceWhicheverBrokerTakesIt() {
    String topic = script.topic("named", 2);
    var request = Map.of("producer", "feed", "sequence", 0, "records", numbered(0, 50));

    for (int resend = 0; resend < 3; resend++) {
      assertThat(script.ask("POST " + topic + "/records", request).ok().get("count").asInt())
          .isEqualTo(50);
      script.ask("POST " + topic + "/split", Map.of("key", "k" + resend)).ok();
    }
    script
        .ask(
            "POST " + topic + "/records",
            Map.of("producer", "feed", "sequence", 40, "records", numbered(40, 80)))
        .ok();

    assertNumbered(script.readAll(topic, "earliest"), 0, 80);
  }

  @Test
  void bytesComeBackAsTextOnlyIfTheyAreText() {
    String topic = script.topic("bytes", 1);
    var sent = Map.of("keyBase64", "w6k=", "valueBase64", "/wA=", "headers", Map.of("ship", "⛵"));
    script.ask("POST " + topic + "/records", Map.of("records", List.of(sent))).ok();

    JsonNode record = script.readAll(topic, "earliest").getFirst();

    assertThat(record.fieldNames())
        .toIterable()
        .containsExactly("topic", "id", "timestamp", "key", "valueBase64", "headers");
    assertThat(record.get("key").asText()).isEqualTo("é");
    assertThat(record.get("valueBase64").asText()).isEqualTo("/wA=");
    assertThat(record.at("/headers/ship").asText()).isEqualTo("⛵");
  }

  @Test
  void theLargestRecordsFitInAnySpellingAndAnAnswerHoldsOnlyAFew() {
    String topic = script.topic("large", 8);
    String value = "\0".repeat((1 << 20) - 2);
    for (int i = 10; i < 22; i++) {
      script
          .ask(
              "POST " + topic + "/records",
              Map.of("records", List.of(Map.of("key", "" + i, "value", value))))
          .ok();
    }

    assertThat(script.ask("GET " + topic + "/records").ok().get("records").size()).isBetween(1, 5);
    assertThat(
            script.readAll(topic, "earliest").stream()
                .map(record -> record.get("value").asText().equals(value)))
        .hasSize(12)
        .containsOnly(true);
  }

  @Test
  void anExpiredCursorCarriesOnOnlyWhenAskedTo() {
    script.ask("PUT /v1/topics/brief", Map.of("retentionBytes", 4096)).ok();
    String topic = "/v1/topics/brief";
    String read =
        "GET "
            + topic
            + "/records?from="
            + script.ask("GET " + topic + "/records").ok().get("cursor").asText();

    Deadline.after(Duration.ofMinutes(1))
        .await(
            () -> {
              script.publish(topic, 0, 200);
              return script.ask(read).status() != 200;
            });

    assertThat(script.ask(read).problem()).isEqualTo("410 CURSOR_EXPIRED refused");
    script.ask("PUT " + topic, Map.of("retentionBytes", 0)).ok();
    script.publish(topic, 0, 1);
    assertThat(script.ask(read + "&skipExpired=true").ok().get("records")).isNotEmpty();
  }

  @Test
  void aTopicMadeAgainIsEmptyAndRefusesItsOldCursors() {
    String topic = script.topic("again", 1);
    script.publish(topic, 0, 10);
    String cursor = script.ask("GET " + topic + "/records").ok().get("cursor").asText();
    assertThat(script.ask("GET /v1/topics").ok().get("topics"))
        .extracting(JsonNode::asText)
        .contains("again");

    script.ask("DELETE " + topic).ok();
    assertThat(script.ask("GET /v1/topics").ok().get("topics"))
        .extracting(JsonNode::asText)
        .doesNotContain("again");
    script.topic("again", 1);
    for (int i = 10; i < 13; i++) {
      script.publish(topic, i, i + 1);
    }

    assertNumbered(script.readAll(topic, "earliest"), 10, 13);
    assertThat(script.ask("GET " + topic + "/records?from=" + cursor).problem())
        .isEqualTo("400 INVALID_CURSOR refused");
  }

  @Test
  void theClusterIsReadyAndShowsItsBrokers() {
    JsonNode cluster = script.ask("GET /v1/cluster").ok();

    assertThat(cluster.get("brokers").findValuesAsText("id"))
        .containsExactlyInAnyOrderElementsOf(
            CLUSTER.brokers().stream().map(DevCluster.Broker::id).toList());
    assertThat(cluster.get("vnodes")).isNotEmpty().allMatch(vnode -> vnode.has("leader"));
    assertThat(cluster.get("underReplicated").isInt()).isTrue();
    CLUSTER.brokers().forEach(each -> script.ask("GET /health/ready").ok());
  }
}
