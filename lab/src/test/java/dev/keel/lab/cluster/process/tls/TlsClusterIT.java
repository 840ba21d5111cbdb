package dev.keel.lab.cluster.process.tls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.lab.cluster.process.tls.TappedCluster.Listener;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.Plane;
import dev.keel.runtime.real.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Sends records by every protocol and client, and reads all that crosses the brokers' sockets. */
class TlsClusterIT {
  private static final Path HOME = Path.of(System.getProperty("keel.home"));
  private static final String SECRET = "Zq7-manifest-X4w";
  private static final List<String> SENDERS = List.of("java", "curl", "kcat", "python", "node");

  /** The preamble of a connection by which one broker replicates to another. */
  private static final String DATA_PLANE = "KEEL\3\1";

  @AutoClose private final TappedCluster cluster = new TappedCluster();

  /** Shows that the taps would see a record, if the next test's cluster let one out. */
  @Test
  void withoutTlsEveryListenerShowsTheRecords() throws IOException {
    cluster.start(false);
    sendByEveryProtocol(false);

    for (Listener listener : Listener.values()) {
      assertThat(cluster.streams(listener).stream().anyMatch(s -> s.contains(SECRET)))
          .as("%s shows it", listener)
          .isTrue();
      assertThat(cluster.streams(listener).stream().allMatch(TlsClusterIT::isAllTls)).isFalse();
    }
    assertThat(
            cluster.streams(Listener.KEEL).stream()
                .anyMatch(s -> s.startsWith(DATA_PLANE) && s.contains(SECRET)))
        .as("replication shows it")
        .isTrue();
  }

  @Test
  void withTlsNoSocketShowsARecordAndNobodyElseIsTakenForABroker() throws IOException {
    cluster.start(true);
    cluster.run("keel", "certs", "127.0.0.1").finish().lines();
    cluster.brokers.forEach(broker -> broker.awaitOutput("Reloaded the TLS certificate"));
    sendByEveryProtocol(true);

    for (Listener listener : Listener.values()) {
      List<String> streams = cluster.streams(listener);
      assertThat(streams.stream().anyMatch(s -> !s.isEmpty())).as("%s was used", listener).isTrue();
      assertThat(streams.stream().anyMatch(s -> s.contains(SECRET)))
          .as("%s shows it", listener)
          .isFalse();
      assertThat(streams.stream().allMatch(TlsClusterIT::isAllTls))
          .as("%s is all TLS", listener)
          .isTrue();
      for (SocketTap tap : cluster.tapsOf(listener)) {
        assertThat(tap.bypassingPorts()).as("connections that bypass %s", tap.address()).isEmpty();
      }
    }

    cluster.run("keel", "certs", "--dir", "other", "127.0.0.1").finish().lines();
    assertThatOnlyABrokerIsWelcomedAsOne();
    assertThatClientsRefuseABrokerOfAnotherCa();
  }

  private void sendByEveryProtocol(boolean tls) {
    cluster.run(HOME.resolve("bin/build-node-client").toString()).finish().lines();
    cluster.run("keel", "topic", "create", "t").finish().lines();
    String records =
        (tls ? "https://" : "http://") + cluster.address(Listener.HTTP) + "/v1/topics/t/records";
    String body = "{\"records\": [{\"key\": \"curl\", \"value\": \"%s\"}]}".formatted(SECRET);
    List<String> curl =
        new ArrayList<>(
            List.of(
                "curl",
                "-sSf",
                "--noproxy",
                "*",
                records,
                "-H",
                "Content-Type: application/json",
                "-d",
                body));
    List<String> kcat =
        new ArrayList<>(
            List.of(
                "kcat",
                "-b",
                cluster.address(Listener.KAFKA),
                "-P",
                "-t",
                "t",
                "-K:",
                "-m",
                "180"));
    if (tls) {
      curl.addAll(List.of("--cacert", cluster.ca.toString()));
      kcat.addAll(List.of("-X", "security.protocol=ssl", "-X", "ssl.ca.location=" + cluster.ca));
    }
    List.of(
            cluster.run("keel", "produce", "t").type(("java\t" + SECRET + "\n").getBytes(UTF_8)),
            cluster.run(curl.toArray(String[]::new)),
            cluster
                .run(kcat.toArray(String[]::new))
                .type(("kcat:" + SECRET + "\n").getBytes(UTF_8)),
            python(""),
            node(""))
        .forEach(sender -> sender.finish().lines());

    assertThat(cluster.run("keel", "consume", "t", "--max", "" + SENDERS.size()).finish().lines())
        .containsExactlyInAnyOrderElementsOf(
            SENDERS.stream().map(key -> key + "\t" + SECRET).toList());
  }

  private void assertThatOnlyABrokerIsWelcomedAsOne() throws IOException {
    Address broker = Address.parse(cluster.address(Listener.KEEL));
    var asBroker = new Frame.Hello(new DiskId(7), null);
    for (Plane plane : Plane.values()) {
      assertThat(new TlsPeer(cluster.ca, filesIn("certs")).greet(broker, plane, asBroker))
          .isPresent();
      assertThat(new TlsPeer(cluster.ca, filesIn("other")).greet(broker, plane, asBroker))
          .isEmpty();
      assertThat(new TlsPeer(cluster.ca, null).greet(broker, plane, asBroker)).isEmpty();
    }
  }

  private void assertThatClientsRefuseABrokerOfAnotherCa() {
    TestProcess java = cluster.run("keel", "topic", "list", "--tls-ca", "other/ca.pem");
    TestProcess python = python("timeout=1, tls_ca='other/ca.pem'");
    TestProcess node = node("timeoutMs: 1000, tlsCa: 'other/ca.pem'");

    assertThat(java.finish().status()).isOne();
    for (CommandResult refused : List.of(python.finish(), node.finish())) {
      assertThat(refused.status()).isOne();
      assertThat(refused.stderr()).contains("KeelError");
    }
  }

  private TestProcess python(String options) {
    return cluster.run(
        "/usr/bin/python3",
        "-c",
        """
      import sys
      sys.dont_write_bytecode = True
      sys.path.insert(0, "%s/clients/python")
      import keel
      with keel.Client("%s", %s) as client, client.producer("t") as producer:
          producer.send("python", "%s")
      """
            .formatted(HOME, cluster.address(Listener.GRPC), options, SECRET));
  }

  private TestProcess node(String options) {
    return cluster.run(
        "node",
        "--input-type=module",
        "-e",
        """
      import { Client } from "%s/clients/node/dist/index.js";
      const client = new Client("%s", { %s });
      await client.producer("t").send("node", "%s");
      await client.close();
      """
            .formatted(HOME, cluster.address(Listener.GRPC), options, SECRET));
  }

  private TlsFiles filesIn(String name) {
    Path directory = cluster.sandbox.directory().resolve(name);
    return new TlsFiles(
        cluster.ca,
        directory.resolve("broker-127.0.0.1.pem"),
        directory.resolve("broker-127.0.0.1-key.pem"));
  }

  /**
   * Whether it is nothing but TLS records: each a type, a version and a length, and then a body.
   */
  private static boolean isAllTls(String stream) {
    for (int at = 0;
        at + 5 <= stream.length();
        at += 5 + (stream.charAt(at + 3) << 8 | stream.charAt(at + 4))) {
      if (stream.charAt(at) < 20 || stream.charAt(at) > 23 || stream.charAt(at + 1) != 3) {
        return false;
      }
    }
    return true;
  }
}
