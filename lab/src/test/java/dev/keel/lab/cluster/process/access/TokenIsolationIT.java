package dev.keel.lab.cluster.process.access;

import static dev.keel.lab.cluster.process.access.GatewayAccessRows.consumeAs;
import static dev.keel.lab.cluster.process.access.GatewayAccessRows.name;
import static dev.keel.lab.cluster.process.access.GrpcTokenCaller.codeOfNext;
import static dev.keel.lab.cluster.process.access.KafkaTokenCaller.produce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.keel.cli.terminal.Deadline;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.Right;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import keel.v1.AdminGrpc;
import keel.v1.Empty;
import keel.v1.KeelGrpc;
import keel.v1.NewRecord;
import keel.v1.ProduceRequest;
import keel.v1.ReadRequest;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the holder of one access token can learn of others, or do to them, through the gateways. */
@Timeout(300)
class TokenIsolationIT {
  @AutoClose private static final TokenCluster CLUSTER = new TokenCluster();
  @AutoClose private static final GrpcTokenCaller GRPC = new GrpcTokenCaller(CLUSTER.grpc());

  private final HttpCaller operator = CLUSTER.operator();

  @Test
  void anothersProducerNameOrIdDropsNoneOfItsRecords() throws Exception {
    String theirs = CLUSTER.createTopic("names.theirs");
    String mine = CLUSTER.createTopic("names.mine");
    String victim = CLUSTER.issue("produce:topic:" + theirs).secret();
    String attacker = CLUSTER.issue("produce:topic:" + mine).secret();
    String publish =
        "{'producer': 'feed', 'sequence': %d, 'records': [{'key': 'k', 'value': 'http'}]}";

    CLUSTER.as(attacker).ok(records("POST", mine), publish.formatted(99));
    assertThat(CLUSTER.as(attacker).codeOf(records("POST", theirs), publish.formatted(100)))
        .isEqualTo(ErrorCode.FORBIDDEN);
    var stream = GRPC.open(attacker, KeelGrpc.getProduceMethod(), named(mine, 100, "grpc"));
    assertThat(codeOfNext(stream)).isNull();
    stream.write(named(theirs, 101, "grpc"));
    assertThat(codeOfNext(stream)).isEqualTo(ErrorCode.FORBIDDEN);
    try (var kafka = new KafkaTokenCaller(CLUSTER.kafka())) {
      kafka.authenticate(attacker);
      assertThat(kafka.errorOf(produce(mine, 7, 99, "kafka"), 9)).isEqualTo(Errors.NONE);
      assertThat(kafka.errorOf(produce(theirs, 7, 100, "kafka"), 9))
          .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    CLUSTER.as(victim).ok(records("POST", theirs), publish.formatted(0));
    GRPC.ask(victim, KeelGrpc.getProduceMethod(), named(theirs, 1, "grpc"));
    try (var kafka = new KafkaTokenCaller(CLUSTER.kafka())) {
      kafka.authenticateWithBareFrame(victim);
      kafka.ask(produce(theirs, 7, 0, "kafka"), 9);
    }
    assertThat(CLUSTER.values(theirs)).containsExactly("http", "grpc", "kafka");
  }

  @Test
  void twoTokensOfOneTopicShareNoProducerNames() throws Exception {
    String topic = CLUSTER.createTopic("names.common");
    String publish =
        "{'producer': 'feed', 'sequence': 0, 'records': [{'key': 'k', 'value': 'http'}]}";

    for (int tokens = 0; tokens < 2; tokens++) {
      String secret = CLUSTER.issue("produce:topic:" + topic).secret();
      CLUSTER.as(secret).ok(records("POST", topic), publish);
      GRPC.ask(secret, KeelGrpc.getProduceMethod(), named(topic, 0, "resend"));
      GRPC.ask(secret, KeelGrpc.getProduceMethod(), named(topic, 1, "grpc"));
      try (var kafka = new KafkaTokenCaller(CLUSTER.kafka())) {
        kafka.authenticate(secret);
        kafka.ask(produce(topic, 7, 0, "kafka"), 9);
      }
    }

    assertThat(CLUSTER.values(topic))
        .containsExactly("http", "grpc", "kafka", "http", "grpc", "kafka");
  }

  @Test
  void anothersMemberIdAndCursorNeitherCommitNorRead() {
    String theirs = CLUSTER.createTopic("cursors.theirs");
    String mine = CLUSTER.createTopic("cursors.mine");
    operator.publish(theirs, "private");
    HttpCaller attacker =
        CLUSTER.as(CLUSTER.issue("consume:topic:" + mine, "consume:group:" + mine).secret());
    String start =
        operator
            .ok(records("GET", theirs) + "?from=2020-01-01T00:00:00Z&max=1", "")
            .get("cursor")
            .asText();
    operator.publish(theirs, "private");
    HttpCaller.Joined victim = operator.join(theirs, theirs);
    String cursor = "'cursor': '" + start + "'";
    HttpCaller.Joined own = attacker.join(mine, mine);
    var inOwnGroup = new HttpCaller.Joined(mine, victim.id(), victim.term(), victim.generation());
    String delivered =
        operator
            .ok("POST " + victim.path() + "/fetch", victim.body("'waitMs': 60000"))
            .get("cursor")
            .asText();

    for (HttpCaller.Joined member : List.of(victim, inOwnGroup, own)) {
      assertThat(
              attacker.codeOf(
                  "POST " + member.path() + "/commit",
                  member.body("'cursor': '" + delivered + "'")))
          .isNotNull();
      assertThat(attacker.send("POST " + member.path() + "/fetch", member.body(cursor)).body())
          .doesNotContain("private");
    }
    assertThat(attacker.codeOf(records("GET", mine) + "?from=" + start, ""))
        .isEqualTo(ErrorCode.INVALID_CURSOR);
    assertThat(operator.ok("GET /v1/groups/" + theirs, "").at("/lag/records").asInt()).isEqualTo(2);
  }

  @Test
  void listingsSearchesAndLagShowOnlyWhatTheTokenMayDescribe() throws IOException {
    String seen = CLUSTER.createTopic("seen.topic");
    String hidden = CLUSTER.createTopic("hidden.topic");
    operator.publish(seen, "one");
    operator.publish(hidden, "two");
    operator.join("seen.group", seen, hidden);
    operator.join("hidden.group", seen);
    String secret = CLUSTER.issue("describe:topic:seen.*", "describe:group:seen.*").secret();
    HttpCaller caller = CLUSTER.as(secret);
    await(
        () ->
            operator.ok("GET /v1/search/groups?text=seen", "").at("/hits/0/lag/records").asInt()
                == 2);

    for (String path :
        List.of(
            "topics",
            "groups",
            "search/topics",
            "search/groups",
            "search/groups?topic=" + seen,
            "groups/seen.group")) {
      assertThat(caller.ok("GET /v1/" + path, "").toString())
          .contains("seen.")
          .doesNotContain("hidden");
    }
    JsonNode search = caller.ok("GET /v1/search/groups", "");
    assertThat(search.get("matches").asInt()).isEqualTo(1);
    assertThat(search.at("/hits/0/topics").asInt()).isEqualTo(1);
    assertThat(search.findValue("lag")).isNull();
    assertThat(caller.codeOf("GET /v1/search/groups?topic=" + hidden, ""))
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(caller.ok("GET /v1/groups/seen.group", "").at("/lag/records").asInt()).isEqualTo(1);

    Empty all = Empty.getDefaultInstance();
    assertThat(GRPC.ask(secret, AdminGrpc.getListTopicsMethod(), all).getNamesList())
        .containsExactly(seen);
    assertThat(GRPC.ask(secret, AdminGrpc.getListGroupsMethod(), all).getNamesList())
        .containsExactly("seen.group");
    assertThat(
            GRPC.ask(secret, AdminGrpc.getDescribeGroupMethod(), name("seen.group"))
                .getTopicsList())
        .containsExactly(seen);
    try (var kafka = new KafkaTokenCaller(CLUSTER.kafka())) {
      kafka.authenticate(secret);
      var metadata = (MetadataResponse) kafka.ask(new MetadataRequestData().setTopics(null), 9);
      assertThat(metadata.topicMetadata())
          .map(MetadataResponse.TopicMetadata::topic)
          .containsExactly(seen);
    }
  }

  @Test
  void revokingATokenEndsItsIdleStreamsAndConnections() throws IOException {
    String topic = CLUSTER.createTopic("revoked");
    TokenCluster.Issued token =
        CLUSTER.issue("produce:topic:revoked", "consume:topic:revoked", "consume:group:revoked");
    var producing = GRPC.open(token.secret(), KeelGrpc.getProduceMethod(), named(topic, 0, "v"));
    assertThat(codeOfNext(producing)).isNull();
    var reading =
        GRPC.open(
            token.secret(),
            KeelGrpc.getReadMethod(),
            ReadRequest.newBuilder().setTopic(topic).build());
    assertThat(codeOfNext(reading)).isNull();
    var consuming =
        GRPC.open(
            token.secret(), KeelGrpc.getConsumeMethod(), consumeAs(operator.join(topic, topic)));
    assertThat(codeOfNext(consuming)).isNull();
    try (var kafka = new KafkaTokenCaller(CLUSTER.kafka())) {
      assertThat(kafka.authenticate(token.secret())).isEqualTo(Errors.NONE);

      CLUSTER.revoke(token);

      assertThat(kafka.isClosedByListener()).isTrue();
    }
    assertThat(codeOfNext(producing)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(codeOfNext(consuming)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    await(() -> codeOfNext(reading) == ErrorCode.UNAUTHENTICATED);
  }

  /**
   * A bucket holds a second's worth, so two seconds' worth must hold the next request back for one.
   */
  @Test
  void aQuotaDelaysGrpcAndKafkaAndRefusesHttp() throws IOException {
    String topic = CLUSTER.createTopic("quota");
    List<AccessRule> rules =
        List.of(AccessRule.topics(Right.PRODUCE, topic), AccessRule.topics(Right.CONSUME, topic));
    String twoSeconds = "x".repeat(20_000);
    String secret = CLUSTER.issue(rules, 10_000).secret();
    ReadRequest read = ReadRequest.newBuilder().setTopic(topic).build();

    assertTakesASecond(
        () -> GRPC.ask(secret, KeelGrpc.getProduceMethod(), named(topic, 0, twoSeconds)),
        () -> GRPC.ask(secret, KeelGrpc.getProduceMethod(), named(topic, 1, "")));
    assertTakesASecond(
        () -> GRPC.ask(secret, KeelGrpc.getReadMethod(), read),
        () -> GRPC.ask(secret, KeelGrpc.getReadMethod(), read));
    try (var kafka = new KafkaTokenCaller(CLUSTER.kafka())) {
      kafka.authenticate(CLUSTER.issue(rules, 10_000).secret());
      assertTakesASecond(
          () -> kafka.ask(produce(topic, 7, 0, twoSeconds), 9),
          () -> kafka.ask(produce(topic, 7, 1, ""), 9));
    }
    String byteASecond = CLUSTER.issue(rules, 1).secret();
    HttpCaller slow = CLUSTER.as(byteASecond);
    slow.publish(topic, twoSeconds);
    assertThat(slow.codeOf(records("POST", topic), "{}")).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(slow.ok(records("GET", topic), "").get("records")).isNotEmpty();
    assertThat(slow.codeOf(records("GET", topic), "")).isEqualTo(ErrorCode.OVERLOADED);
    try (var kafka = new KafkaTokenCaller(CLUSTER.kafka())) {
      kafka.authenticate(byteASecond);
      assertThatThrownBy(() -> kafka.ask(produce(topic, 8, 0, ""), 9))
          .isInstanceOf(EOFException.class);
    }
    assertThat(CLUSTER.values(topic)).hasSize(5);
  }

  @Test
  void actsAndRefusalsAreLoggedWithWhoAsked() {
    TokenCluster.Issued token = CLUSTER.issue("admin:topic:audited");
    CLUSTER.as(token.secret()).ok("PUT /v1/topics/audited", "{'minRanges': 2}");
    GRPC.ask(token.secret(), AdminGrpc.getDeleteTopicMethod(), name("audited"));

    String who = "oken '" + token.name() + "' from %s 127.0.0.1:\\d+";
    assertThat(CLUSTER.logs())
        .containsPattern(
            who.formatted("HTTP") + " asked to call PUT /v1/topics/audited \\{\"minRanges\": 2}")
        .containsPattern(
            who.formatted("gRPC") + " asked to call keel.v1.Admin/DeleteTopic name: \"audited\"");
    // The log sums up refusals that come too fast, such as those of the other tests.
    await(
        () ->
            CLUSTER.as(token.secret()).codeOf("GET /metrics", "") == ErrorCode.FORBIDDEN
                && Pattern.compile(who.formatted("HTTP") + ": .* describe on the cluster")
                    .matcher(CLUSTER.logs())
                    .find());
  }

  private static void assertTakesASecond(Callable<?> first, Callable<?> second) {
    long began = System.nanoTime();
    Unchecked.get(first);
    Unchecked.get(second);
    assertThat(Duration.ofNanos(System.nanoTime() - began))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Deadline.after(TestProcess.PATIENCE).await(condition)).isTrue();
  }

  private static String records(String method, String topic) {
    return method + " /v1/topics/" + topic + "/records";
  }

  private static ProduceRequest named(String topic, long sequence, String value) {
    return ProduceRequest.newBuilder()
        .setTopic(topic)
        .setProducer("feed")
        .setSequence(sequence)
        .addRecords(
            NewRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8("k"))
                .setValue(ByteString.copyFromUtf8(value)))
        .build();
  }
}
