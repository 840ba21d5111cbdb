package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.cli.terminal.TokenFile;
import dev.keel.client.ClientOptions;
import dev.keel.client.Producer;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A dev cluster that requires access tokens. Tests call the first broker's gateways. */
final class TokenCluster implements AutoCloseable {
  /** A token's name, and its secret. */
  record Issued(String name, String secret) {}

  private final Sandbox sandbox = new Sandbox();
  private final String bootstrap =
      AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, new SecureRandom()).reveal();
  private final DevClusterFixture brokers;
  private final AtomicInteger issued = new AtomicInteger();
  private final InternalClient client;

  TokenCluster() {
    Path file = sandbox.directory().resolve("bootstrap.token");
    TokenFile.create(file, bootstrap);
    brokers = DevClusterFixture.start(3, Map.of("KEEL_BOOTSTRAP_TOKEN_FILE", file.toString()));
    client =
        InternalClient.connect(brokers.servers(), ClientOptions.DEFAULT.withAccessToken(bootstrap));
  }

  Sandbox sandbox() {
    return sandbox;
  }

  String servers() {
    return brokers.servers();
  }

  /** Random bytes, which do not compress. */
  void fill(String topic, int records, int bytesEach) {
    Producer producer = client.producer();
    for (int i = 0; i < records; i++) {
      byte[] noise = new byte[bytesEach];
      new SecureRandom().nextBytes(noise);
      producer.send(topic, new NewRecord(Bytes.utf8("a"), Bytes.wrap(noise), Map.of())).join();
    }
  }

  String http() {
    return brokers.brokers().getFirst().http();
  }

  String grpc() {
    return brokers.grpc(0);
  }

  String kafka() {
    return brokers.kafka(0);
  }

  HttpCaller as(@Nullable String secret) {
    return new HttpCaller(http(), secret);
  }

  /** A caller with every right. */
  HttpCaller operator() {
    return as(bootstrap);
  }

  String createTopic(String topic) {
    operator().ok("PUT /v1/topics/" + topic, "");
    return topic;
  }

  /** The values of a small topic's records. */
  List<String> values(String topic) {
    return operator().ok("GET /v1/topics/" + topic + "/records", "").findValuesAsText("value");
  }

  /** Each rule is written as on the command line. */
  Issued issue(String... rules) {
    return issue(Stream.of(rules).map(AccessRule::parse).toList(), AccessPolicy.NO_QUOTA);
  }

  /** Returns once the first broker knows the token. */
  Issued issue(List<AccessRule> rules, long bytesPerSecond) {
    String name = "token-" + issued.incrementAndGet();
    var token = new Issued(name, client.accessTokens().create(name, rules, bytesPerSecond).join());
    awaitAnswer(token, ErrorCode.BAD_REQUEST);
    return token;
  }

  /** Returns once the first broker knows of the revocation. */
  Issued revoke(Issued token) {
    client.accessTokens().revoke(token.name()).join();
    awaitAnswer(token, ErrorCode.UNAUTHENTICATED);
    return token;
  }

  /** All that the brokers have printed. */
  String logs() {
    return brokers.logs();
  }

  @Override
  public void close() {
    try (sandbox;
        brokers) {
      client.close();
    }
  }

  private void awaitAnswer(Issued token, ErrorCode code) {
    HttpCaller caller = as(token.secret());
    assertThat(
            Deadline.after(TestProcess.PATIENCE)
                .await(() -> caller.codeOf("GET /v1/topics?probe", "") == code))
        .as("%s gets %s", token.name(), code)
        .isTrue();
  }
}
