package dev.keel.lab.cluster.process.access;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.cli.terminal.TokenFile;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Budgets count bytes on the wire, and a tiny element takes twenty times that once it is decoded.
 * Each listener admits 10,000 connections, on a heap of 4 GiB. These are scale models, with that
 * share of the heap which they use of the connections, so that 20,000 open files suffice.
 */
@Timeout(300)
@Attack
class TinyElementsAttackIT {
  private final List<SocketChannel> sockets = new ArrayList<>();

  /** Each head has the 16 KiB that are free, and a ten-thousandth of the shared 64 MiB. */
  @ParameterizedTest(name = "headers of {0} bytes")
  @ValueSource(ints = {2_240, 4})
  void aStrangersUnfinishedHttpHeadsDoNotEndTheBroker(int headerBytes, @TempDir Path directory)
      throws IOException {
    String header = "a:" + "x".repeat(headerBytes - 4) + "\r\n";
    String head = "GET / HTTP/1.1\r\n" + header.repeat(22_400 / headerBytes);
    try (DevClusterFixture cluster = start(directory, "-Xmx820m")) {
      attack(
          cluster.brokers().getFirst().http(),
          1_990,
          "GET /health/live HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII),
          head.getBytes(US_ASCII));
      assertSurvives(cluster);
    }
  }

  @ParameterizedTest(name = "requests of {0} bytes")
  @ValueSource(ints = {4_000, 14})
  void aStrangersPipelinedApiVersionsDoNotEndTheBroker(int requestBytes, @TempDir Path directory)
      throws IOException {
    ByteBuffer one = ByteBuffer.allocate(requestBytes).putInt(requestBytes - Integer.BYTES);
    one.putShort((short) 18).putShort((short) 0).putInt(1).putShort((short) (requestBytes - 14));
    ByteBuffer many = ByteBuffer.allocate(140_000);
    while (many.hasRemaining()) {
      many.put(one.array());
    }
    try (DevClusterFixture cluster = start(directory, "-Xmx410m")) {
      attack(cluster.kafka(0), 990, one.array(), many.array());
      assertSurvives(cluster);
    }
  }

  private static DevClusterFixture start(Path directory, String heap) {
    Path file = directory.resolve("bootstrap.token");
    TokenFile.create(
        file, AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, new SecureRandom()).reveal());
    return DevClusterFixture.start(
        3, Map.of("KEEL_BOOTSTRAP_TOKEN_FILE", file.toString(), "KEEL_JAVA_OPTS", heap));
  }

  /** Has each connection answered once, and then sends the rest and reads nothing. */
  private void attack(String listener, int connections, byte[] first, byte[] rest)
      throws IOException {
    Address address = Address.parse(listener);
    for (int i = 0; i < connections; i++) {
      sockets.add(SocketChannel.open(new InetSocketAddress(address.host(), address.port())));
      sockets.getLast().write(ByteBuffer.wrap(first));
      sockets.getLast().read(ByteBuffer.allocate(1_000));
      sockets.getLast().configureBlocking(false);
    }
    for (SocketChannel socket : sockets) {
      try {
        socket.write(ByteBuffer.wrap(rest));
      } catch (IOException refusedOrGone) {
        socket.close();
      }
    }
  }

  private void assertSurvives(DevClusterFixture cluster) throws IOException {
    Deadline.after(Duration.ofSeconds(40)).await(() -> deaths(cluster).findAny().isPresent());
    for (SocketChannel socket : sockets) {
      socket.close();
    }
    assertThat(deaths(cluster)).isEmpty();
  }

  private static Stream<String> deaths(DevClusterFixture cluster) {
    return cluster.logs().lines().filter(line -> line.contains("OutOfMemoryError"));
  }
}
