package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.keel.gateway.console.ConsoleFiles;
import dev.keel.gateway.http.HttpRoute;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import dev.keel.lab.cluster.scenario.access.AccessMatrix;
import dev.keel.lab.cluster.scenario.access.AccessMatrix.Row;
import dev.keel.protocol.access.AccessPolicy;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import keel.v1.KeelProto;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Tries every operation of HTTP, gRPC and Kafka with every kind of access token, on real brokers.
 * An operation that has no row in {@link GatewayAccessRows}, and is not listed here as public,
 * fails it.
 */
@Execution(ExecutionMode.SAME_THREAD)
class GatewayAccessIT {
  private static final List<String> PUBLIC_ROUTES =
      List.of(
          "GET /",
          "GET /openapi.yaml",
          "GET /health/live",
          "GET /health/ready",
          "GET /console",
          "GET /console/{file}");
  private static final List<String> PUBLIC_KAFKA_REQUESTS =
      List.of("API_VERSIONS", "SASL_HANDSHAKE", "SASL_AUTHENTICATE");

  @AutoClose private static final TokenCluster CLUSTER = new TokenCluster();
  @AutoClose private static final GrpcTokenCaller GRPC = new GrpcTokenCaller(CLUSTER.grpc());
  private static final GatewayAccessRows ROWS = new GatewayAccessRows(CLUSTER, GRPC);
  private static final AccessMatrix MATRIX =
      new AccessMatrix(
          rules -> CLUSTER.issue(rules, AccessPolicy.NO_QUOTA).secret(),
          rules -> CLUSTER.revoke(CLUSTER.issue(rules, AccessPolicy.NO_QUOTA)).secret());

  @BeforeAll
  static void publish() {
    CLUSTER.operator().publish(CLUSTER.createTopic(GatewayAccessRows.TOPIC), "first");
  }

  @AfterAll
  static void noSecretIsLogged() {
    assertThat(CLUSTER.logs()).doesNotContainPattern("keel_\\d+_[\\w-]{43}");
  }

  @Test
  void http() {
    Stream<String> served =
        Stream.of(
                Stream.of("GET /"),
                CLUSTER.as(null).ok("GET /", "").get("calls").valueStream().map(JsonNode::asText),
                ConsoleFiles.routes().stream().map(HttpRoute::toString))
            .flatMap(routes -> routes);

    assertEnforced(served, ROWS.httpRows(), PUBLIC_ROUTES);
    assertThat(PUBLIC_ROUTES)
        .allSatisfy(
            route -> assertThat(CLUSTER.as(null).codeOf(route.replace("{file}", ""), "")).isNull());
  }

  @Test
  void openApiGivesTheRightsOfEachRow() {
    JsonNode paths =
        Unchecked.get(
                () ->
                    new YAMLMapper()
                        .readTree(CLUSTER.as(null).send("GET /openapi.yaml", "").body()))
            .get("paths");

    for (Row row : ROWS.httpRows()) {
      String[] parts = row.name().split(" ", 2);
      JsonNode operation = paths.get(parts[1]).get(parts[0].toLowerCase(Locale.ROOT));
      assertThat(operation.at("/security/0/accessToken").valueStream().map(JsonNode::asText))
          .as(row.name())
          .isEqualTo(row.needs().stream().map(need -> need.right() + ":" + need.type()).toList());
    }
  }

  @Test
  void grpc() {
    Stream<String> served =
        KeelProto.getDescriptor().getServices().stream()
            .flatMap(service -> service.getMethods().stream())
            .map(method -> method.getService().getFullName() + "/" + method.getName());

    assertEnforced(served, ROWS.grpcRows(), List.of());
    assertThat(
            GRPC.codeOf(null, HealthGrpc.getCheckMethod(), HealthCheckRequest.getDefaultInstance()))
        .isNull();
  }

  @Test
  void kafka() throws IOException {
    try (var anonymous = new KafkaTokenCaller(CLUSTER.kafka())) {
      var versions = (ApiVersionsResponse) anonymous.ask(new ApiVersionsRequestData(), 0);
      Stream<String> listed =
          versions.data().apiKeys().stream().map(api -> ApiKeys.forId(api.apiKey()).name());
      Stream<String> served = Stream.concat(listed, Stream.of(ApiKeys.LIST_OFFSETS.name()));

      assertEnforced(served, ROWS.kafkaRows(), PUBLIC_KAFKA_REQUESTS);
    }
  }

  private static void assertEnforced(Stream<String> served, List<Row> rows, List<String> open) {
    assertThat(served)
        .as("each operation has a row")
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(rows.stream().map(Row::name), open.stream()).toList());
    assertThat(MATRIX.violations(rows)).isEmpty();
  }
}
