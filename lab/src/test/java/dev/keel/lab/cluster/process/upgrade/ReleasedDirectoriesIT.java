package dev.keel.lab.cluster.process.upgrade;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.process.access.HttpCaller;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a release stored opens whole. The archives are never made again with a later build. */
@SuppressWarnings("NullAway.Init") // The test sets the fields from its argument.
class ReleasedDirectoriesIT {
  @AutoClose private final Sandbox sandbox = new Sandbox();
  private ReleasedCluster cluster;
  private HttpCaller http;

  @ParameterizedTest
  @ValueSource(strings = {"9e5c7478-stopped", "9e5c7478-killed"})
  void theDirectoriesOfAReleaseOpenWholeAndTheClusterGoesOn(String archive) throws IOException {
    cluster = new ReleasedCluster(sandbox, archive);
    http = cluster.operator();
    cluster.startAll();

    assertTopicsAndRecordsAreWhole();
    assertCursorsResume();
    assertTokensKeepTheirRights();
    assertNamedProducersGoOn();
    assertKafkaProducerGoesOn();
    cluster.expected("groups").forEach(this::assertGroupResumes);
    http.ok("PUT /v1/topics/later", "");
    http.ok("POST /v1/topics/arrivals/split", "{'key': 'a'}");
    http.ok("POST /v1/cluster/split-vnode", "");
    http.ok("DELETE /v1/topics/later", "");
    cluster.awaitFullyReplicated();

    // The second start reads what the first has made of the old files.
    IntStream.range(0, ReleasedCluster.BROKERS.size()).forEach(cluster::kill);
    cluster.startAll();

    assertTopicsAndRecordsAreWhole();
    assertTokensKeepTheirRights();
    for (JsonNode group : cluster.expected("groups")) {
      JsonNode described = http.ok("GET /v1/groups/" + group.get("name").asText(), "");
      assertThat(read(group.get("topic").asText(), described.get("cursor").asText())).isEmpty();
    }
    cluster.kill(2);
    assertNamedProducersGoOn();
  }

  private void assertTopicsAndRecordsAreWhole() {
    Set<Map.Entry<String, JsonNode>> topics = cluster.expected("topics").properties();
    assertThat(texts(http.ok("GET /v1/topics", "").get("topics")))
        .containsExactlyInAnyOrderElementsOf(topics.stream().map(Map.Entry::getKey).toList());
    for (Map.Entry<String, JsonNode> topic : topics) {
      JsonNode described = http.ok("GET /v1/topics/" + topic.getKey(), "");
      for (var setting : topic.getValue().get("settings").properties()) {
        assertThat(described.findValue(setting.getKey())).isEqualTo(setting.getValue());
      }
      List<JsonNode> pinned = list(topic.getValue().get("records"));
      long end = pinned.stream().mapToLong(ReleasedDirectoriesIT::timeOf).max().orElse(0);
      List<JsonNode> found =
          read(topic.getKey(), "earliest").stream()
              .filter(record -> timeOf(record) <= end)
              .<JsonNode>map(record -> ((ObjectNode) record).without("headerList"))
              .toList();
      assertThat(byKey(found)).as(topic.getKey()).isEqualTo(byKey(pinned));
    }
  }

  private void assertCursorsResume() {
    for (JsonNode saved : cluster.expected("cursors")) {
      String topic = saved.get("topic").asText();
      assertThat(ids(read(topic, saved.get("cursor").asText())))
          .containsExactlyInAnyOrderElementsOf(idsExcept(topic, saved.get("read")));
    }
  }

  private void assertTokensKeepTheirRights() {
    HttpCaller reader = cluster.as(cluster.expected("tokens").get("reader").asText());
    HttpCaller revoked = cluster.as(cluster.expected("tokens").get("revoked").asText());
    String allowed = "GET /v1/topics/arrivals/records";

    cluster.await("the token is known", () -> reader.codeOf(allowed, "") == null);
    assertThat(reader.codeOf("GET /v1/topics/plain/records", "")).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(revoked.codeOf(allowed, "")).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  /**
   * Each resends its last request, which a kill left unanswered, and then sends one record more.
   */
  private void assertNamedProducersGoOn() {
    for (JsonNode last : cluster.expected("lastRequests")) {
      String topic = last.get("topic").asText();
      JsonNode body = last.get("body");
      String name = body.get("producer").asText();
      int next = body.get("sequence").asInt() + body.get("records").size();
      String publish = "POST /v1/topics/" + topic + "/records";

      http.ok(publish, body.toString());
      http.ok(
          publish,
          "{'producer': '%s', 'sequence': %d, 'records': [{'key': '', 'value': '', 'headers': {'n': '%s/%d'}}]}"
              .formatted(name, next, name, next));

      List<Integer> stored = new ArrayList<>();
      for (List<JsonNode> ofKey : byKey(read(topic, "earliest")).values()) {
        List<Integer> numbers =
            ofKey.stream()
                .map(record -> record.at("/headers/n").asText().split("/", 2))
                .filter(parts -> parts[0].equals(name))
                .map(parts -> Integer.valueOf(parts[1]))
                .toList();
        assertThat(numbers).as(name).isSorted();
        stored.addAll(numbers);
      }
      assertThat(stored.stream().sorted().toList())
          .as(name)
          .isEqualTo(IntStream.rangeClosed(0, next).boxed().toList());
    }
  }

  /** The release stored four batches of five. The last two are sent again, and then a fifth. */
  private void assertKafkaProducerGoesOn() {
    cluster.expected("kafka").get("batches").forEach(new KafkaReplay(cluster)::produce);

    assertThat(read("from-kafka", "earliest"))
        .map(record -> record.get("key").asText())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 25).mapToObj(n -> "k" + n).toList());
  }

  private void assertGroupResumes(JsonNode group) {
    String name = group.get("name").asText();
    String topic = group.get("topic").asText();
    cluster.await(
        "the release's member is expelled",
        () -> http.ok("GET /v1/groups/" + name, "").get("members").isEmpty());
    HttpCaller.Joined member = http.join(name, topic);

    List<JsonNode> delivered =
        drain(
            "",
            cursor -> {
              String from = cursor.isEmpty() ? "'cursor': null" : "'cursor': '" + cursor + "'";
              JsonNode page = http.ok("POST " + member.path() + "/fetch", member.body(from));
              http.ok(
                  "POST " + member.path() + "/commit",
                  member.body("'cursor': " + page.get("cursor")));
              return page;
            });
    http.ok("DELETE " + member.path(), "");

    Set<String> owed = idsExcept(topic, group.get("committed"));
    assertThat(ids(delivered)).as(name).doesNotHaveDuplicates().isSubsetOf(owed);
    texts(group.get("undecided")).forEach(owed::remove);
    assertThat(ids(delivered)).as(name).containsAll(owed);
  }

  private Set<String> idsExcept(String topic, JsonNode others) {
    Set<String> ids = new HashSet<>(ids(read(topic, "earliest")));
    assertThat(ids).containsAll(texts(others));
    texts(others).forEach(ids::remove);
    return ids;
  }

  private List<JsonNode> read(String topic, String start) {
    return drain(start, from -> http.ok("GET /v1/topics/" + topic + "/records?from=" + from, ""));
  }

  private static List<JsonNode> drain(String start, Function<String, JsonNode> pageFrom) {
    List<JsonNode> records = new ArrayList<>();
    JsonNode page = pageFrom.apply(start);
    while (records.addAll(list(page.get("records")))) {
      page = pageFrom.apply(page.get("cursor").asText());
    }
    return records;
  }

  private static Map<String, List<JsonNode>> byKey(List<JsonNode> records) {
    return records.stream().collect(groupingBy(record -> record.get("key").asText()));
  }

  private static long timeOf(JsonNode record) {
    return record.get("timestamp").asLong();
  }

  private static List<String> ids(List<JsonNode> records) {
    return records.stream().map(record -> record.get("id").asText()).toList();
  }

  private static List<String> texts(JsonNode array) {
    return list(array).stream().map(JsonNode::asText).toList();
  }

  private static List<JsonNode> list(JsonNode array) {
    return StreamSupport.stream(array.spliterator(), false).toList();
  }
}
