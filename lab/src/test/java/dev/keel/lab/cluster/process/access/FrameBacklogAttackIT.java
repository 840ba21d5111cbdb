package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.wire.Frame;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames that an I/O thread has read, and that the data loop has yet to see, take up the heap. */
@Timeout(400)
@Attack
class FrameBacklogAttackIT {
  private static final Duration FLOOD = Duration.ofMinutes(2);

  @ParameterizedTest(name = "{0} connections")
  @ValueSource(ints = {4, 6000})
  void aStrangersPingsDoNotEndTheBroker(int connections) throws Exception {
    try (TokenCluster cluster = new TokenCluster()) {
      Address http = Address.parse(cluster.http());
      ByteBuffer pings = ByteBuffer.allocateDirect(60_000);
      while (pings.hasRemaining()) {
        put(pings, new Frame.Ping());
      }
      Map<SocketChannel, ByteBuffer> unsent = new LinkedHashMap<>();
      try {
        for (int i = 0; i < connections; i++) {
          unsent.put(
              greetWithoutToken(new InetSocketAddress(http.host(), http.port() - 1)),
              pings.duplicate());
        }
        ByteBuffer echoes = ByteBuffer.allocateDirect(1 << 20);
        long end = System.nanoTime() + FLOOD.toNanos();
        while (!unsent.isEmpty() && System.nanoTime() - end < 0) {
          unsent.entrySet().removeIf(each -> !exchange(each.getKey(), each.getValue(), echoes));
          Thread.sleep(1);
        }
      } finally {
        for (SocketChannel socket : unsent.keySet()) {
          socket.close();
        }
      }

      Deadline.after(Duration.ofSeconds(2)).await(() -> deaths(cluster).findAny().isPresent());
      assertThat(deaths(cluster)).isEmpty();
    }
  }

  private static Stream<String> deaths(TokenCluster cluster) {
    return cluster.logs().lines().filter(line -> line.contains("OutOfMemoryError"));
  }

  private static SocketChannel greetWithoutToken(InetSocketAddress broker) throws IOException {
    SocketChannel socket = SocketChannel.open(broker);
    socket.setOption(StandardSocketOptions.SO_SNDBUF, 128 << 10);
    ByteBuffer greeting = ByteBuffer.allocate(100).put(new byte[] {'K', 'E', 'E', 'L', 3, 2});
    put(greeting, new Frame.Hello(null, null));
    socket.write(greeting.flip());
    socket.read(greeting.clear());
    socket.configureBlocking(false);
    return socket;
  }

  /** Sends what the socket takes, reads every answer, and says whether the socket is still open. */
  private static boolean exchange(SocketChannel socket, ByteBuffer pings, ByteBuffer echoes) {
    try {
      socket.write(pings.hasRemaining() ? pings : pings.clear());
      if (socket.read(echoes.clear()) < 0) {
        socket.close();
      }
    } catch (IOException closed) {
      try {
        socket.close();
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }
    return socket.isOpen();
  }

  private static void put(ByteBuffer out, Frame frame) {
    Bytes bytes = Frame.CODEC.encode(frame);
    out.putInt(bytes.length()).put(bytes.buffer());
  }
}
