package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls such as {@code PUT /v1/topics/t}. In a body, a single quote stands for a double one.
 */
public record HttpCaller(String address, @Nullable String secret) {
  private static final JsonMapper JSON = new JsonMapper();
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** A member of a group, with its fencing token. */
  public record Joined(String group, String id, long term, long generation) {
    public String path() {
      return "/v1/groups/" + group + "/members/" + id;
    }

    public String body(String moreFields) {
      return "{'term': %d, 'generation': %d, %s}".formatted(term, generation, moreFields);
    }
  }

  public HttpResponse<String> send(String call, String body) {
    String[] parts = call.split(" ", 2);
    var request =
        HttpRequest.newBuilder(URI.create("http://" + address + parts[1]))
            .method(parts[0], HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .timeout(TestProcess.PATIENCE);
    if (secret != null) {
      request.header("Authorization", "Bearer " + secret);
    }
    return Unchecked.get(() -> HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString()));
  }

  public JsonNode ok(String call, String body) {
    HttpResponse<String> response = send(call, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return jsonOf(response);
  }

  /** Null for success. */
  public @Nullable ErrorCode codeOf(String call, String body) {
    HttpResponse<String> response = send(call, body);
    return response.statusCode() < 400
        ? null
        : ErrorCode.valueOf(jsonOf(response).get("code").asText());
  }

  void publish(String topic, String value) {
    ok(
        "POST /v1/topics/" + topic + "/records",
        "{'records': [{'key': 'k', 'value': '" + value + "'}]}");
  }

  public Joined join(String group, String... topics) {
    JsonNode joined =
        ok(
            "POST /v1/groups/" + group + "/members",
            "{'topics': ['" + String.join("', '", topics) + "']}");
    return new Joined(
        group,
        joined.get("member").asText(),
        joined.get("term").asLong(),
        joined.get("generation").asLong());
  }

  private static JsonNode jsonOf(HttpResponse<String> response) {
    return Unchecked.get(() -> JSON.readTree(response.body()));
  }
}
