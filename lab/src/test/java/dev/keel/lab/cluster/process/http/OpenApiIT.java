package dev.keel.lab.cluster.process.http;

import static dev.keel.lab.cluster.process.http.OpenApiDescription.fieldsOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keel.client.DrainProgress;
import dev.keel.common.ErrorCode;
import dev.keel.gateway.http.RemoteFailures;
import dev.keel.gateway.json.ActivityJson;
import dev.keel.gateway.json.ClusterJson;
import dev.keel.gateway.json.DrainJson;
import dev.keel.gateway.json.GroupJson;
import dev.keel.gateway.json.GroupSearchJson;
import dev.keel.gateway.json.RecordJson;
import dev.keel.gateway.json.RevivalJson;
import dev.keel.gateway.json.TopicJson;
import dev.keel.gateway.json.TopicSearchJson;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import dev.keel.protocol.result.Failure;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Compares the gateway's {@code openapi.yaml}, as a broker serves it, with what that broker does.
 */
class OpenApiIT {
  @AutoClose private static final DevClusterFixture CLUSTER = DevClusterFixture.start();

  @AutoClose
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static final JsonMapper JSON = new JsonMapper();
  private static final String TOPIC = " /v1/topics/{topic}";
  private static final String GROUP = " /v1/groups/{group}";
  private static final String MEMBER = GROUP + "/members/{member}";
  private static final String BROKER = " /v1/brokers/{broker}";

  private String member = "1-0000000000000000";
  private final OpenApiDescription api =
      new OpenApiDescription(send("GET /openapi.yaml", "").body());
  private final Set<String> called = new HashSet<>();

  @Test
  void itHasEveryRouteAndNoOther() {
    Stream<String> routes = call("GET /").get("calls").valueStream().map(JsonNode::asText);

    assertThat(api.operations())
        .containsExactlyInAnyOrderElementsOf(Stream.concat(routes, Stream.of("GET /")).toList());
  }

  @Test
  void eachOperationTakesJustTheFieldsThatAreDescribed() {
    for (String operation : api.operations()) {
      if (operation.contains(" /v1/")) {
        assertRefusalLists(operation + "?unheardOf=1", "", api.queryFields(operation));
      }
      if (!operation.startsWith("GET")) {
        assertRefusalLists(operation, "{\"unheardOf\": 1}", fieldsOf(api.requestSchema(operation)));
      }
    }
    assertRefusalLists(
        "POST" + TOPIC + "/records",
        "{\"records\": [{\"unheardOf\": 1}]}",
        fieldsOf(api.schema("NewRecord")));
  }

  @Test
  void eachOperationAnswersAsDescribed() {
    call("PUT" + TOPIC, Map.of("retentionMs", 3_600_000), 200);
    var record = Map.of("key", "ship-7", "valueBase64", "/w==", "headers", Map.of("port", "Leith"));
    call(
        "POST" + TOPIC + "/records",
        Map.of("records", List.of(record), "producer", "feed", "sequence", 0),
        200);
    assertThat(call("GET" + TOPIC + "/records?waitMs=60000").get("records")).hasSize(1);
    call("POST" + TOPIC + "/split", Map.of("key", "ship-7"), 200);
    call("POST" + TOPIC + "/merge", Map.of("key", "ship-7"), 200);
    call("POST" + TOPIC + "/revive", Map.of("acceptLoss", true), 409);
    member =
        call("POST" + GROUP + "/members", Map.of("topics", List.of("arrivals")), 200)
            .get("member")
            .asText();
    JsonNode cursor = callWithToken("POST" + MEMBER + "/fetch", Map.of("max", 1)).get("cursor");
    callWithToken("POST" + MEMBER + "/commit", Map.of("cursor", cursor));
    api.operations().stream().filter(operation -> operation.startsWith("GET")).forEach(this::call);
    Stream.of(MEMBER, GROUP, TOPIC).forEach(path -> call("DELETE" + path));
    call("POST /v1/cluster/split-vnode", Map.of("all", false), 200);
    // Three brokers are too few for a drain.
    call("POST" + BROKER + "/drain", Map.of(), 409);
    call("DELETE" + BROKER, Map.of(), 409);
    call("DELETE" + BROKER + "/drain");

    assertThat(called).containsExactlyInAnyOrderElementsOf(api.operations());
  }

  /** A healthy cluster never shows some of these, such as an offline range. */
  @Test
  void theSchemasHaveTheFieldsOfTheRecordsAndEveryCode() {
    for (Class<?> type :
        List.of(
            TopicJson.class,
            GroupJson.class,
            ClusterJson.class,
            RecordJson.class,
            ActivityJson.class,
            TopicSearchJson.class,
            GroupSearchJson.class,
            RevivalJson.class,
            DrainJson.class)) {
      assertDescribes(api.schema(type.getSimpleName().replace("Json", "")), type);
    }
    assertThat(api.schema("Problem").at("/properties/code/enum"))
        .map(JsonNode::asText)
        .hasSameElementsAs(
            Stream.of(ErrorCode.values())
                .map(code -> RemoteFailures.of(Failure.refused(code, "Any.")).code().name())
                .toList());
    assertThat(api.schema("Drain").at("/properties/state/enum"))
        .map(state -> DrainProgress.State.valueOf(state.asText().toUpperCase(Locale.ROOT)))
        .containsExactlyInAnyOrder(DrainProgress.State.values());
  }

  private void assertDescribes(JsonNode reference, Type type) {
    JsonNode schema = api.resolve(reference);
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      assertDescribes(schema.path("items"), list.getActualTypeArguments()[0]);
    } else if (type instanceof Class<?> record && record.isRecord()) {
      List<RecordComponent> fields = List.of(record.getRecordComponents());
      assertThat(fieldsOf(schema))
          .as("%s", type)
          .hasSameElementsAs(fields.stream().map(RecordComponent::getName).toList());
      assertThat(schema.path("required"))
          .as("required in %s", type)
          .map(JsonNode::asText)
          .hasSameElementsAs(
              fields.stream()
                  .filter(field -> !field.getAnnotatedType().isAnnotationPresent(Nullable.class))
                  .map(RecordComponent::getName)
                  .toList());
      fields.forEach(
          field ->
              assertDescribes(
                  schema.get("properties").get(field.getName()), field.getGenericType()));
    }
  }

  /** The refusal of an unknown field names all the known ones. */
  private void assertRefusalLists(String call, String body, List<String> fields) {
    String advice = fields.isEmpty() ? "leave it out" : "use " + String.join(", ", fields);
    assertThat(send(call, body).body()).as(call).contains("is not known here: " + advice + ".");
  }

  private JsonNode call(String call) {
    return call(call, Map.of(), 200);
  }

  private JsonNode call(String call, Map<String, ?> fields, int status) {
    JsonNode body = exchange(call, fields);
    assertThat(body.path("status").asInt(200)).as("%s: %s", call, body).isEqualTo(status);
    return body;
  }

  /** An election on a busy machine can make any token stale. */
  private JsonNode callWithToken(String call, Map<String, ?> others) {
    JsonNode body;
    do {
      JsonNode token = call("POST" + MEMBER + "/heartbeat");
      Map<String, Object> fields = new HashMap<>(others);
      fields.put("term", token.get("term"));
      fields.put("generation", token.get("generation"));
      body = exchange(call, fields);
    } while (body.path("code").asText().startsWith("STALE_"));
    assertThat(body.has("code")).as("%s: %s", call, body).isFalse();
    return body;
  }

  /** Checks both the request's body and the response against the description. */
  private JsonNode exchange(String call, Map<String, ?> fields) {
    String operation = call.replaceFirst("\\?.*", "");
    called.add(operation);
    JsonNode request = JSON.valueToTree(fields);
    if (!fields.isEmpty()) {
      assertThat(api.violations(api.requestSchema(operation), request)).as(call).isEmpty();
    }
    HttpResponse<String> response = send(call, fields.isEmpty() ? "" : request.toString());
    String type =
        response.headers().firstValue("Content-Type").orElseThrow().replaceFirst(";.*", "");
    JsonNode schema = api.responseSchema(operation, response.statusCode(), type);
    JsonNode body =
        type.endsWith("json")
            ? Unchecked.get(() -> JSON.readTree(response.body()))
            : new TextNode(response.body());
    assertThat(schema.isObject()).as("%s is described as giving %s", call, type).isTrue();
    assertThat(api.violations(schema, body)).as(call).isEmpty();
    return body;
  }

  private HttpResponse<String> send(String call, String body) {
    DevClusterFixture.Broker broker = CLUSTER.brokers().getFirst();
    String[] parts =
        call.replace("{topic}", "arrivals")
            .replace("{group}", "billing")
            .replace("{member}", member)
            .replace("{broker}", broker.id())
            .split(" ", 2);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + broker.http() + parts[1]))
            .method(parts[0], HttpRequest.BodyPublishers.ofString(body))
            .timeout(TestProcess.PATIENCE)
            .build();
    return Unchecked.get(() -> HTTP.send(request, HttpResponse.BodyHandlers.ofString()));
  }
}
