package dev.keel.lab.http;

import static dev.keel.lab.http.Script.assertNumbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.lab.process.DevCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Groups over HTTP, on real brokers. */
class HttpGroupsIT {
  @AutoClose private static final DevCluster CLUSTER = DevCluster.start();

  private final Script script = new Script(CLUSTER.brokers());

  @Test
  void aSuccessorResumesAtWhatWasCommitted() {
    String topic = script.topic("arrivals", 3);
    script.publish(topic, 0, 100);
    HttpMember first = new HttpMember(script, "billing", "arrivals");
    assertNumbered(first.drain(), 0, 100);
    assertThat(first.with("commit", Map.of()).ok()).hasToString("{}");
    script.publish(topic, 100, 150);
    assertNumbered(first.drain(), 100, 150);

    JsonNode group = script.ask("GET /v1/groups/billing").ok();
    assertThat(group.get("members")).hasSize(1);
    assertThat(group.at("/lag/records").asInt()).isEqualTo(50);
    assertThat(group.at("/lag/seconds").isNumber()).isTrue();
    assertThat(CLUSTER.indexOf(group.get("coordinator").asText())).isNotNegative();
    assertNumbered(script.readAll(topic, group.get("cursor").asText()), 100, 150);

    first.leave();
    assertThat(first.call("heartbeat", Map.of()).problem()).isEqualTo("404 UNKNOWN_MEMBER refused");
    assertNumbered(new HttpMember(script, "billing", "arrivals").drain(), 100, 150);
  }

  @Test
  void keysAreHandedOverOnceReleasedAndTheOldGenerationIsRefused() {
    String topic = script.topic("shared", 2);
    script.publish(topic, 0, 100);
    HttpMember first = new HttpMember(script, "pair", "shared");
    assertNumbered(first.drain(), 0, 100);

    HttpMember second = new HttpMember(script, "pair", "shared");
    assertThat(second.drain()).isEmpty();
    assertThat(first.heartbeat().get("revoking").asBoolean()).isTrue();
    assertThat(first.fetch().get("revoking").asBoolean()).isTrue();
    first.with("commit", Map.of("release", true)).ok();

    assertThat(first.with("fetch", Map.of()).problem()).isEqualTo("409 STALE_GENERATION refused");
    assertThat(second.with("commit", Map.of()).problem()).isEqualTo("409 STALE_GENERATION refused");
    assertThat(first.heartbeat().get("revoking").asBoolean()).isFalse();
    second.heartbeat();
    script.publish(topic, 100, 200);
    List<JsonNode> kept = first.drain();
    List<JsonNode> handedOver = second.drain();
    assertThat(List.of(kept, handedOver)).noneMatch(List::isEmpty);
    assertNumbered(Stream.concat(kept.stream(), handedOver.stream()).toList(), 100, 200);
  }

  @Test
  void onlyAGroupWithNoMembersIsDeleted() {
    script.topic("idle", 1);
    HttpMember member = new HttpMember(script, "doomed", "idle");
    assertThat(script.ask("DELETE /v1/groups/doomed").problem()).isEqualTo("409 CONFLICT refused");
    assertThat(script.ask("GET /v1/groups").ok().get("groups"))
        .extracting(JsonNode::asText)
        .contains("doomed");

    member.leave();
    script.ask("DELETE /v1/groups/doomed").ok();

    assertThat(script.ask("GET /v1/groups/doomed").problem())
        .isEqualTo("404 NO_SUCH_GROUP refused");
  }
}
