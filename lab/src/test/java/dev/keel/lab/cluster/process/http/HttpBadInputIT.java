package dev.keel.lab.cluster.process.http;

import static dev.keel.lab.cluster.process.fixture.HttpScript.assertNumbered;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.gateway.json.Json;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.HttpMember;
import dev.keel.lab.cluster.process.fixture.HttpScript;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each bad input gets a clear error, stores nothing, and harms no reader that waits meanwhile. */
class HttpBadInputIT {
  @AutoClose private static final DevClusterFixture CLUSTER = DevClusterFixture.start();
  private static final Map<String, String> GOOD = Map.of("key", "k", "value", "-1");

  private final HttpScript httpScript = new HttpScript(List.of(CLUSTER.brokers().getFirst()));
  private final String name;
  private final String topic;
  private final CompletableFuture<HttpScript.Answer> bystander;

  HttpBadInputIT() {
    name = "t" + UUID.randomUUID();
    topic = httpScript.topic(name, 2);
    bystander = httpScript.begin("GET " + topic + "/records?waitMs=50000", "");
  }

  @AfterEach
  void nothingWasStoredAndNobodyHarmed() {
    httpScript.publish(topic, 0, 1);

    assertThat(bystander.join().ok().findValuesAsText("value")).containsExactly("0");
    assertNumbered(httpScript.readAll(topic, "earliest"), 0, 1);
  }

  @Test
  void anOversizedRecordAmongGoodOnes() {
    assertThat(publish(Map.of("key", "k", "value", "x".repeat(1 << 20))))
        .isEqualTo("413 TOO_LARGE refused");
  }

  @Test
  void aMalformedRecordAmongGoodOnes() {
    assertThat(publish(Map.of("key", "k", "valueBase64", "?")))
        .isEqualTo("400 BAD_REQUEST refused");
  }

  @Test
  void aBodyCutShort() {
    String body = "{\"records\": [" + Json.print(GOOD) + ",";

    assertThat(httpScript.ask("POST " + topic + "/records", body).problem())
        .isEqualTo("400 BAD_REQUEST refused");
  }

  @Test
  void bytesThatAreNotHttp() throws IOException {
    Address http = Address.parse(CLUSTER.brokers().getFirst().http());
    try (Socket socket = new Socket(http.host(), http.port())) {
      socket.getOutputStream().write("not http\r\n\r\n".getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains(" 400 ", "BAD_REQUEST");
    }
  }

  @Test
  void aDamagedCursorOrAnotherTopicsCursor() {
    String foreign =
        httpScript
            .ask("GET " + httpScript.topic("other", 1) + "/records")
            .ok()
            .get("cursor")
            .asText();
    HttpMember member = new HttpMember(httpScript, name, name);

    for (String cursor : List.of(foreign, foreign.substring(1), "")) {
      assertThat(
              List.of(
                  httpScript.ask("GET " + topic + "/records?from=" + cursor),
                  member.with("fetch", Map.of("cursor", cursor)),
                  member.with("commit", Map.of("cursor", cursor))))
          .extracting(HttpScript.Answer::problem)
          .containsOnly("400 INVALID_CURSOR refused");
    }
  }

  @Test
  void anUnknownTopic() {
    assertThat(
            List.of(
                httpScript.ask("POST /v1/topics/absent/records", Map.of("records", List.of(GOOD))),
                httpScript.ask("GET /v1/topics/absent/records"),
                httpScript.ask(
                    "POST /v1/groups/hopeful/members", Map.of("topics", List.of("absent"))),
                httpScript.ask("GET /v1/topics/absent")))
        .extracting(HttpScript.Answer::problem)
        .containsOnly("404 NO_SUCH_TOPIC refused");
    assertThat(httpScript.ask("GET /v1/groups/hopeful").problem())
        .isEqualTo("404 NO_SUCH_GROUP refused");
  }

  @Test
  void aBadName() {
    assertThat(
            List.of(
                httpScript.ask("PUT /v1/topics/a%20b"),
                httpScript.ask("POST /v1/groups/a%20b/members", Map.of("topics", List.of(name)))))
        .extracting(HttpScript.Answer::problem)
        .containsOnly("400 BAD_REQUEST refused");
  }

  private String publish(Map<String, String> bad) {
    return httpScript
        .ask("POST " + topic + "/records", Map.of("records", List.of(GOOD, bad, GOOD)))
        .problem();
  }
}
