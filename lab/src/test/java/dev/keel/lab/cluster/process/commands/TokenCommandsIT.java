package dev.keel.lab.cluster.process.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.protocol.access.AccessSecret;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** {@code keel token}, and the other commands with a token, against brokers that require one. */
class TokenCommandsIT {
  @AutoClose private final Sandbox files = new Sandbox();

  @Test
  void aTokenIsCreatedUsedAndRevokedAndNoSecretIsLoggedOrStored() throws IOException {
    Path bootstrap = files.directory().resolve("bootstrap.token");
    files.keel("token", "bootstrap", bootstrap.toString()).finish().lines();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(bootstrap)))
        .isEqualTo("rw-------");
    assertThat(files.keel("token", "bootstrap", bootstrap.toString()).finish().sentence(1))
        .contains("exists");
    Map<String, String> operator = Map.of("KEEL_TOKEN_FILE", bootstrap.toString());

    try (var cluster =
        DevClusterFixture.start(3, Map.of("KEEL_BOOTSTRAP_TOKEN_FILE", bootstrap.toString()))) {
      assertThat(keel(cluster, Map.of(), "topic list").finish().sentence(1))
          .contains("needs an access token");
      keel(cluster, Map.of(), "topic create port.arrivals --token-file " + bootstrap)
          .finish()
          .lines();
      String secret =
          keel(
                  cluster,
                  operator,
                  "token create feed --allow produce:topic:port.* --allow consume:topic:port.* --quota 1MiB")
              .finish()
              .lines()
              .getFirst();
      Map<String, String> feed = Map.of("KEEL_TOKEN", secret);

      keel(cluster, feed, "produce port.arrivals")
          .type("k\tdocked\n".getBytes(UTF_8))
          .finish()
          .lines();
      TestProcess reader = keel(cluster, feed, "consume port.arrivals").awaitOutput("docked");
      assertThat(keel(cluster, feed, "topic delete port.arrivals").finish().sentence(1))
          .contains("admin on topic");
      assertThat(keel(cluster, operator, "token list").finish().stdout())
          .containsPattern("1 +feed +1048576 +produce:topic:port.\\* consume:topic:port.\\*");
      keel(cluster, operator, "token revoke feed").finish().lines();

      assertThat(reader.awaitExit().stderr()).contains("revoked");
      String logs =
          contentsOf(cluster, broker -> broker.data().resolveSibling(broker.id() + ".log"));
      assertThat(logs)
          .containsPattern(
              "Token '\\(bootstrap\\)' from 127.0.0.1:\\d+ asked to revoke token 'feed'")
          .containsPattern(
              "Refused token 'feed' from 127.0.0.1:\\d+: .* to delete topic 'port.arrivals'");
      String stored = logs + contentsOf(cluster, broker -> broker.data().resolve("access-tokens"));
      for (String text : List.of(secret, Files.readString(bootstrap))) {
        AccessSecret parsed = AccessSecret.parse(text);
        assertThat(stored)
            .doesNotContain(
                parsed.reveal(), new String(parsed.key().toArray(), StandardCharsets.ISO_8859_1));
      }
    }
  }

  private static TestProcess keel(
      DevClusterFixture cluster, Map<String, String> environment, String line) {
    return cluster
        .sandbox()
        .keel(environment, (line + " --server " + cluster.servers()).split(" "));
  }

  private static String contentsOf(
      DevClusterFixture cluster, Function<DevClusterFixture.Broker, Path> fileOf)
      throws IOException {
    StringBuilder contents = new StringBuilder();
    for (DevClusterFixture.Broker broker : cluster.brokers()) {

      Path file = fileOf.apply(broker);
      assertThat(Deadline.after(TestProcess.PATIENCE).await(() -> Files.exists(file))).isTrue();
      contents.append(Files.readString(file, StandardCharsets.ISO_8859_1));
    }
    return contents.toString();
  }
}
