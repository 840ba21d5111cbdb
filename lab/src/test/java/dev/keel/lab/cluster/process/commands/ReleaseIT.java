package dev.keel.lab.cluster.process.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.cli.broker.BrokerCommand;
import dev.keel.lab.architecture.MarkdownLink;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.v1.AdminGrpc;
import keel.v1.Empty;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Installs the tarball as docs/operations.md says, with no Maven, no compiler and no checkout. */
class ReleaseIT {
  private static final String JRE_MODULES = "java.se,jdk.crypto.ec,jdk.management,jdk.unsupported";

  private static final String TOKEN_FILE = "bootstrap.token";
  private static final String CA = "certs/ca.pem";

  @AutoClose private final Sandbox sandbox = new Sandbox();
  private final Path installed = sandbox.directory().resolve("opt/keel");
  private final Path jre = sandbox.directory().resolve("jre");

  @Test
  void aClusterRunsFromTheTarballOnAJre() throws IOException {
    install();
    assertThat(MarkdownLink.brokenAmong(MarkdownLink.documentsUnder(installed))).isEmpty();
    assertThat(installed.resolve("grpc-api/src/main/proto/keel/v1/keel.proto")).exists();
    assertThat(installed.resolve("SECURITY.md")).exists();
    assertThat(installed.resolve("journal")).doesNotExist();
    assertThat(keel(Map.of(), "--version").finish().stdout())
        .matches("keel \\d+\\.\\d+\\.\\d+\\S*\n");
    assertThat(keel(Map.of("JAVA_HOME", "/nowhere"), "--version").finish().sentence(1))
        .contains("needs Java 21");

    keel(Map.of(), "certs", "127.0.0.1").finish().lines();
    keel(Map.of(), "token", "bootstrap", TOKEN_FILE).finish().lines();
    List<TestProcess> brokers = IntStream.range(0, 3).mapToObj(this::startBroker).toList();
    brokers.forEach(broker -> broker.awaitOutput(BrokerCommand.LISTENING));
    JsonNode cluster =
        keel(Map.of(), "cluster", "init", "--vnodes", "4", "--wait", "3m", "--json")
            .finish()
            .json();
    keel(Map.of(), "topic", "create", "arrivals").finish().lines();
    keel(Map.of(), "produce", "arrivals").type("ship-7\tdocked\n".getBytes(UTF_8)).finish().lines();

    assertThat(cluster.get("brokers").findValuesAsText("zone"))
        .containsExactlyInAnyOrder("zone-0", "zone-1", "zone-2");
    assertThat(keel(Map.of(), "consume", "arrivals", "--max", "1").finish().lines())
        .containsExactly("ship-7\tdocked");
    var trust =
        TlsChannelCredentials.newBuilder().trustManager(sandbox.directory().resolve(CA).toFile());
    var headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
        "Bearer " + Files.readString(sandbox.directory().resolve(TOKEN_FILE)).strip());
    ManagedChannel grpc =
        Grpc.newChannelBuilder(grpcAddress(0), trust.build())
            .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
            .build();
    try {
      assertThat(
              AdminGrpc.newBlockingStub(grpc).listTopics(Empty.getDefaultInstance()).getNamesList())
          .containsExactly("arrivals");
    } finally {
      grpc.shutdownNow();
    }

    restartAsDocumented(brokers.getLast());

    CommandResult stopped = brokers.getFirst().stop("TERM");
    assertThat(stopped.status()).isZero();
    assertThat(
            new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(stopped.stderr())
                .readAll())
        .extracting(line -> line.path("formattedMessage").asText())
        .anyMatch(message -> message.startsWith("Asked to stop"));
  }

  private void restartAsDocumented(TestProcess last) {
    last.stop("TERM");
    CommandResult degraded = keel(Map.of(), "cluster", "status", "--wait", "1s").finish();
    assertThat(degraded.status()).isOne();
    assertThat(degraded.stdout()).contains("\n! ");
    assertThat(degraded.stderr()).contains("still has problems");

    startBroker(2);

    assertThat(keel(Map.of(), "cluster", "status", "--wait", "3m").finish().lines())
        .endsWith("No problems found.");
  }

  private void install() throws IOException {
    String tarball =
        sandbox
            .start(Map.of(), List.of(Sandbox.KEEL.resolveSibling("release").toString(), "."))
            .finish()
            .lines()
            .getFirst();
    Files.createDirectories(installed);
    sandbox
        .start(
            Map.of(),
            List.of("tar", "-xzf", tarball, "-C", installed.toString(), "--strip-components=1"))
        .finish()
        .lines();

    Path jdk = Path.of(System.getProperty("java.home"));
    Files.createSymbolicLink(
        Files.createDirectories(jre.resolve("bin")).resolve("java"), jdk.resolve("bin/java"));
    Files.copy(jdk.resolve("release"), jre.resolve("release"));
  }

  /** Takes the shipped file of flags, and overrides it from the environment as a container does. */
  private TestProcess startBroker(int index) {
    return keel(
        Map.of(
            "KEEL_ID",
            "broker-" + index,
            "KEEL_ZONE",
            "zone-" + index,
            "KEEL_DATA",
            "data-" + index,
            "KEEL_LISTEN",
            sandbox.ports().address(2 * index),
            "KEEL_GRPC_LISTEN",
            grpcAddress(index),
            "KEEL_SEEDS",
            sandbox.ports().address(0),
            "KEEL_TLS_CERT",
            "certs/broker-127.0.0.1.pem",
            "KEEL_TLS_KEY",
            "certs/broker-127.0.0.1-key.pem",
            "KEEL_BOOTSTRAP_TOKEN_FILE",
            TOKEN_FILE,
            "KEEL_LOG_FORMAT",
            "json"),
        "broker",
        "--advertise",
        sandbox.ports().address(2 * index),
        "--config",
        installed.resolve("deploy/systemd/broker.conf").toString());
  }

  private String grpcAddress(int broker) {
    return sandbox.ports().address(6 + broker);
  }

  private TestProcess keel(Map<String, String> more, String... arguments) {
    Map<String, String> environment = new HashMap<>();
    environment.put("JAVA_HOME", jre.toString());
    environment.put("KEEL_JAVA_OPTS", "--limit-modules " + JRE_MODULES);
    environment.put("KEEL_SERVER", sandbox.ports().address(0));
    environment.put("KEEL_TLS_CA", CA);
    environment.put("KEEL_TOKEN_FILE", TOKEN_FILE);
    environment.putAll(more);
    return sandbox.start(
        environment,
        Stream.concat(Stream.of(installed.resolve("bin/keel").toString()), Stream.of(arguments))
            .toList());
  }
}
