package dev.keel.lab.cluster.process.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.lab.cluster.process.console.Browser;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.lab.cluster.process.grpc.ClientRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real clients of the gateways, with access tokens. */
class TokenClientsIT {
  @AutoClose private static final TokenCluster CLUSTER = new TokenCluster();

  @AfterAll
  static void noSecretIsLogged() {
    assertThat(CLUSTER.logs()).doesNotContainPattern("keel_\\d+_[\\w-]{43}");
  }

  @Test
  void kafkasJavaProducer() throws Exception {
    String topic = CLUSTER.createTopic("java");
    TokenCluster.Issued token = CLUSTER.issue("produce:topic:java");
    try (var producer = kafkaProducer(token.secret())) {
      producer.send(new ProducerRecord<>(topic, "k", "allowed")).get();
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("other", "k", "v")).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
    try (var producer = kafkaProducer(CLUSTER.revoke(token).secret())) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>(topic, "k", "v")).get())
          .hasRootCauseInstanceOf(SaslAuthenticationException.class)
          .hasMessageContaining("revoked");
    }
    assertThat(CLUSTER.values(topic)).containsExactly("allowed");
  }

  @Test
  void kcat() throws IOException {
    String topic = CLUSTER.createTopic("kcat");
    String secret = CLUSTER.issue("produce:topic:kcat").secret();

    assertThat(kcat(secret, topic).lines()).isEmpty();
    assertThat(kcat(secret, "other").stderr()).contains("authorization failed");
    assertThat(kcat("guess", topic).stderr()).contains("That is not an access token");
    assertThat(CLUSTER.values(topic)).containsExactly("docked");
  }

  /** A client that retried a refusal would outlast the test's patience with its ten minutes. */
  @ParameterizedTest
  @EnumSource
  void pythonAndNode(ClientRuntime runtime) throws IOException {
    Path build = Sandbox.KEEL.resolveSibling("build-node-client");
    CLUSTER.sandbox().start(Map.of(), List.of(build.toString())).finish().lines();
    String topic = CLUSTER.createTopic(runtime.id());
    TokenCluster.Issued token =
        CLUSTER.issue("produce:topic:" + topic, "consume:topic:" + topic, "consume:group:" + topic);
    Path file =
        Files.writeString(
            CLUSTER.sandbox().directory().resolve(topic + ".token"), token.secret() + "\n");
    Map<String, String> environment = new HashMap<>(runtime.environment(CLUSTER.grpc()));
    environment.put("KEEL_TOKEN_FILE", file.toString());
    TestProcess program =
        CLUSTER.sandbox().start(environment, runtime.script("access")).awaitOutput("committed");

    CLUSTER.revoke(token);

    assertThat(program.finish().lines())
        .containsExactly(
            "malformed token: not shown",
            "wrong token: UNAUTHENTICATED refused",
            "other topic: FORBIDDEN refused",
            "read docked",
            "committed docked",
            "consumer: UNAUTHENTICATED",
            "reader: UNAUTHENTICATED",
            "producer: UNAUTHENTICATED");
  }

  @Test
  void theConsoleAsksForATokenAndAgainOnceThatIsRevoked() {
    CLUSTER.createTopic("console");
    CLUSTER.createTopic("unseen");
    TokenCluster.Issued token = CLUSTER.issue("describe:topic:console");
    try (var browser = new Browser(CLUSTER.sandbox())) {
      browser.open("http://" + CLUSTER.http() + "/console/#/topics");
      browser.awaitText("h1", "Sign in");
      browser.type("guess\n");
      browser.awaitText(".notice", "That is not an access token");
      browser.saveScreenshot("sign-in");

      browser.type(token.secret() + "\n");
      browser.await("tbody td:first-child", List.of("console")::equals);
      browser.click("Sign out");
      browser.awaitText("h1", "Sign in");
      browser.type(token.secret() + "\n");
      browser.awaitText("h1", "Topics");
      assertThat(browser.run("return location.href + document.cookie + localStorage.length"))
          .asString()
          .endsWith("/console/#/topics0");

      CLUSTER.revoke(token);
      browser.awaitText(".notice", "has been revoked");
      assertThat(browser.texts("tbody")).isEmpty();
    }
  }

  private static KafkaProducer<String, String> kafkaProducer(String secret) {
    String login =
        "%s required username=\"keel\" password=\"%s\";"
            .formatted(PlainLoginModule.class.getName(), secret);
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            CLUSTER.kafka(),
            "security.protocol",
            "SASL_PLAINTEXT",
            "sasl.mechanism",
            "PLAIN",
            "sasl.jaas.config",
            login),
        new StringSerializer(),
        new StringSerializer());
  }

  private static CommandResult kcat(String secret, String topic) throws IOException {
    Path settings =
        Files.write(
            CLUSTER.sandbox().directory().resolve("kcat.conf"),
            List.of(
                "security.protocol=SASL_PLAINTEXT",
                "sasl.mechanism=PLAIN",
                "sasl.username=keel",
                "sasl.password=" + secret));
    return CLUSTER
        .sandbox()
        .start(
            Map.of(),
            List.of(
                "kcat", "-F", settings.toString(), "-b", CLUSTER.kafka(), "-P", "-K:", "-t", topic))
        .type("k:docked\n".getBytes(UTF_8))
        .finish();
  }
}
