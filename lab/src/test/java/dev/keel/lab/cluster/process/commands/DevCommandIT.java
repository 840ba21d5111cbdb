package dev.keel.lab.cluster.process.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.lab.benchmark.fleet.PortBlock;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code keel dev}, and what scripts rely on it for. */
class DevCommandIT {
  @AutoClose private final DevClusterFixture cluster = DevClusterFixture.start();

  @Test
  void itOutlivesItsBrokersWhichStartAgainByTheirCommands() {
    store("k\tkept");
    for (int i = 0; i < 3; i++) {
      DevClusterFixture.Broker broker = cluster.brokers().get(i);
      assertThat(broker.id()).isEqualTo("broker-" + i);
      assertThat(broker.address()).isEqualTo(cluster.sandbox().ports().address(2 * i));
      assertThat(broker.http()).isEqualTo(cluster.sandbox().ports().address(2 * i + 1));
      assertThat(ProcessHandle.of(broker.pid()).orElseThrow().info().command().orElseThrow())
          .endsWith("/java");
      cluster.kill(i);
      cluster.dev().awaitOutput(broker.id() + " has ended");
    }
    IntStream.range(0, 3).forEach(cluster::restart);
    cluster.awaitServing();

    assertThat(cluster.keel("consume", "t", "--max", "1").lines()).containsExactly("k\tkept");
    assertThat(cluster.dev().handle().isAlive()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT", "TERM"})
  void itStopsEvenAPausedBrokerAndKeepsTheData(String signal) {
    store("k\tkept");
    cluster.pause(1);

    assertThat(cluster.dev().stop(signal).status()).isZero();
    assertThat(cluster.brokers()).allMatch(broker -> ProcessHandle.of(broker.pid()).isEmpty());

    cluster.startDev();
    assertThat(cluster.keel("consume", "t", "--max", "1").lines()).containsExactly("k\tkept");
  }

  /** A listener on every interface would answer at 127.0.0.2 too. */
  @Test
  void itListensOnlyOnLoopback() throws IOException {
    for (int i = 0; i < 3; i++) {
      DevClusterFixture.Broker broker = cluster.brokers().get(i);
      for (String listener :
          List.of(broker.address(), broker.http(), cluster.grpc(i), cluster.kafka(i))) {
        int port = Address.parseAll(listener).getFirst().port();
        new Socket(InetAddress.getLoopbackAddress(), port).close();
        assertThatThrownBy(() -> new Socket("127.0.0.2", port).close())
            .isInstanceOf(ConnectException.class);
      }
    }
  }

  @Test
  void aSecondOnTheSameDirectoryOrPortsLeavesTheFirstAlone() {
    Path file = cluster.directory().resolve("cluster.json");
    String port = "" + cluster.sandbox().ports().port(4);

    assertThat(cluster.launchDev().finish().sentence(1)).contains("in use");
    assertThat(cluster.keel("dev", "--dir", "other", "--port", port).sentence(1))
        .contains(port, "--port");

    assertThat(file).content().contains("" + cluster.brokers().getFirst().pid());
    assertThat(cluster.keel("cluster", "status", "--json").json().get("brokers")).hasSize(3);
  }

  @Test
  void aBrokerThatCannotStartSaysWhyAndStopsTheRest() throws IOException {
    cluster.dev().stop("TERM");
    Files.write(cluster.brokers().get(1).data().resolve("identity"), fileOfALaterVersion());

    assertThat(cluster.launchDev().finish().sentence(1))
        .contains("has format version 99, which this version of Keel cannot read", "broker-1");
    assertThat(cluster.directory().resolve("cluster.json")).doesNotExist();
    for (int i = 0; i < 6; i++) {
      PortBlock.listen(cluster.sandbox().ports().port(i)).close();
    }
  }

  /** A checksum and a version. A file that is merely damaged would be quarantined. */
  private static byte[] fileOfALaterVersion() {
    byte[] version = {0, 0, 0, 99};
    CRC32C checksum = new CRC32C();
    checksum.update(version);
    return ByteBuffer.allocate(8).putInt((int) checksum.getValue()).put(version).array();
  }

  private void store(String line) {
    cluster.keel("topic", "create", "t").lines();
    cluster.launch("produce", "t").type(line.getBytes(UTF_8)).finish().lines();
  }
}
