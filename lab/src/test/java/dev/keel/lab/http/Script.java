package dev.keel.lab.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keel.gateway.json.Json;
import dev.keel.lab.process.DevCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Uses a cluster as an outside script would, sending each request to the next broker. */
final class Script {
  private static final JsonMapper JSON = new JsonMapper();
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Only a bound on a test that has gone wrong. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  record Answer(int status, JsonNode body) {
    JsonNode ok() {
      assertThat(status).as("%s", body).isEqualTo(200);
      return body;
    }

    /** Such as {@code 404 NO_SUCH_TOPIC refused}. */
    String problem() {
      assertThat(body.path("detail").asText()).as("%s", body).endsWith(".");
      return status + " " + body.path("code").asText() + " " + body.path("outcome").asText();
    }
  }

  private final List<DevCluster.Broker> brokers;
  private int turn;

  Script(List<DevCluster.Broker> brokers) {
    this.brokers = brokers;
  }

  /** Sends a {@code call} such as {@code PUT /v1/topics/t}, with text or a map as its body. */
  CompletableFuture<Answer> begin(String call, Object body) {
    String[] parts = call.split(" ", 2);
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://" + brokers.get(turn++ % brokers.size()).http() + parts[1]))
            .method(
                parts[0],
                HttpRequest.BodyPublishers.ofString(
                    body instanceof String text ? text : Json.print(body)))
            .timeout(PATIENCE)
            .build();
    return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()).thenApply(Script::parse);
  }

  Answer ask(String call, Object body) {
    return begin(call, body).join();
  }

  Answer ask(String call) {
    return ask(call, "");
  }

  /** Makes a topic, and gives its path. */
  String topic(String name, int minRanges) {
    ask("PUT /v1/topics/" + name, Map.of("minRanges", minRanges)).ok();
    return "/v1/topics/" + name;
  }

  /** Publishes the numbers from {@code from} up to {@code to}. */
  void publish(String topic, int from, int to) {
    assertThat(
            ask("POST " + topic + "/records", Map.of("records", numbered(from, to)))
                .ok()
                .get("count")
                .asInt())
        .isEqualTo(to - from);
  }

  /** All the records that the topic has now, after {@code from}. */
  List<JsonNode> readAll(String topic, String from) {
    List<JsonNode> records = new ArrayList<>();
    JsonNode page = ask("GET " + topic + "/records?from=" + from).ok();
    while (!page.get("records").isEmpty()) {
      page.get("records").forEach(records::add);
      assertThat(records.size()).isLessThan(10_000);
      page = ask("GET " + topic + "/records?from=" + page.get("cursor").asText()).ok();
    }
    return records;
  }

  /** Records whose values are these numbers, over twenty keys. */
  static List<Map<String, String>> numbered(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(n -> Map.of("key", "k" + n % 20, "value", "" + n))
        .toList();
  }

  /** These are the numbered records, each once and each key's in order. */
  static void assertNumbered(List<JsonNode> records, int from, int to) {
    List<Map<String, String>> found =
        records.stream()
            .map(
                record ->
                    Map.of(
                        "key", record.get("key").asText(), "value", record.get("value").asText()))
            .toList();
    assertThat(byKey(found)).isEqualTo(byKey(numbered(from, to)));
  }

  private static Map<String, List<Map<String, String>>> byKey(List<Map<String, String>> records) {
    return records.stream()
        .collect(Collectors.groupingBy(record -> record.getOrDefault("key", "")));
  }

  private static Answer parse(HttpResponse<String> response) {
    try {
      return new Answer(response.statusCode(), JSON.readTree(response.body()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
