package dev.keel.lab.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A member that keeps its own token and cursor, and refreshes the token only when told to. */
final class HttpMember {
  private final Script script;
  private final String path;
  private final Map<String, Object> fields = new HashMap<>();

  HttpMember(Script script, String group, String topic) {
    JsonNode joined =
        script.ask("POST /v1/groups/" + group + "/members", Map.of("topics", List.of(topic))).ok();
    this.script = script;
    this.path = "/v1/groups/" + group + "/members/" + joined.get("member").asText();
    keepToken(joined);
  }

  JsonNode heartbeat() {
    JsonNode answer = call("heartbeat", Map.of()).ok();
    keepToken(answer);
    return answer;
  }

  /** Fetches until there is no more. */
  List<JsonNode> drain() {
    List<JsonNode> records = new ArrayList<>();
    for (JsonNode page = fetch(); !page.get("records").isEmpty(); page = fetch()) {
      page.get("records").forEach(records::add);
      assertThat(records.size()).isLessThan(10_000);
    }
    return records;
  }

  JsonNode fetch() {
    JsonNode page = with("fetch", Map.of("max", 30)).ok();
    fields.put("cursor", page.get("cursor"));
    return page;
  }

  /** Makes a call with the member's token and cursor, and {@code more} laid over them. */
  Script.Answer with(String verb, Map<String, ?> more) {
    Map<String, Object> body = new HashMap<>(fields);
    body.putAll(more);
    return call(verb, body);
  }

  Script.Answer call(String verb, Map<String, ?> body) {
    return script.ask("POST " + path + "/" + verb, body);
  }

  void leave() {
    assertThat(script.ask("DELETE " + path).ok()).hasToString("{}");
  }

  private void keepToken(JsonNode answer) {
    fields.put("term", answer.get("term"));
    fields.put("generation", answer.get("generation"));
  }
}
