package dev.keel.lab.cluster.process.http;

import static dev.keel.lab.cluster.process.fixture.HttpScript.assertNumbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.HttpMember;
import dev.keel.lab.cluster.process.fixture.HttpScript;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Groups over HTTP, on real brokers. */
class HttpGroupsIT {
  @AutoClose private static final DevClusterFixture CLUSTER = DevClusterFixture.start();

  private final HttpScript httpScript = new HttpScript(CLUSTER.brokers());

  @Test
  void aSuccessorResumesAtWhatWasCommitted() {
    String topic = httpScript.topic("arrivals", 3);
    httpScript.publish(topic, 0, 100);
    HttpMember first = new HttpMember(httpScript, "billing", "arrivals");
    assertNumbered(first.drain(), 0, 100);
    assertThat(first.with("commit", Map.of()).ok()).hasToString("{}");
    httpScript.publish(topic, 100, 150);
    assertNumbered(first.drain(), 100, 150);

    JsonNode group = httpScript.ask("GET /v1/groups/billing").ok();
    assertThat(group.get("members")).hasSize(1);
    assertThat(group.at("/lag/records").asInt()).isEqualTo(50);
    assertThat(group.at("/lag/seconds").isNumber()).isTrue();
    assertThat(CLUSTER.indexOf(group.get("coordinator").asText())).isNotNegative();
    assertNumbered(httpScript.readAll(topic, group.get("cursor").asText()), 100, 150);

    first.leave();
    assertThat(first.call("heartbeat", Map.of()).problem()).isEqualTo("404 UNKNOWN_MEMBER refused");
    assertNumbered(new HttpMember(httpScript, "billing", "arrivals").drain(), 100, 150);
  }

  @Test
  void keysAreHandedOverOnceReleasedAndTheOldGenerationIsRefused() {
    String topic = httpScript.topic("shared", 2);
    httpScript.publish(topic, 0, 100);
    HttpMember first = new HttpMember(httpScript, "pair", "shared");
    assertNumbered(first.drain(), 0, 100);

    HttpMember second = new HttpMember(httpScript, "pair", "shared");
    assertThat(second.drain()).isEmpty();
    assertThat(first.heartbeat().get("revoking").asBoolean()).isTrue();
    assertThat(first.fetch().get("revoking").asBoolean()).isTrue();
    first.with("commit", Map.of("release", true)).ok();

    assertThat(first.with("fetch", Map.of()).problem()).isEqualTo("409 STALE_GENERATION refused");
    assertThat(first.with("commit", Map.of()).problem()).isEqualTo("409 STALE_GENERATION unknown");
    Map<String, Object> bareRelease = new HashMap<>(Map.of("release", true));
    bareRelease.put("cursor", null);
    assertThat(second.with("commit", bareRelease).problem())
        .isEqualTo("409 STALE_GENERATION unknown");
    assertThat(first.heartbeat().get("revoking").asBoolean()).isFalse();
    second.heartbeat();
    httpScript.publish(topic, 100, 200);
    List<JsonNode> kept = first.drain();
    List<JsonNode> handedOver = second.drain();
    assertThat(List.of(kept, handedOver)).noneMatch(List::isEmpty);
    assertNumbered(Stream.concat(kept.stream(), handedOver.stream()).toList(), 100, 200);
  }

  @Test
  void onlyAGroupWithNoMembersIsDeleted() {
    httpScript.topic("idle", 1);
    HttpMember member = new HttpMember(httpScript, "doomed", "idle");
    assertThat(httpScript.ask("DELETE /v1/groups/doomed").problem())
        .isEqualTo("409 CONFLICT refused");
    assertThat(httpScript.ask("GET /v1/groups").ok().get("groups"))
        .extracting(JsonNode::asText)
        .contains("doomed");

    member.leave();
    httpScript.ask("DELETE /v1/groups/doomed").ok();

    assertThat(httpScript.ask("GET /v1/groups/doomed").problem())
        .isEqualTo("404 NO_SUCH_GROUP refused");
  }
}
