package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** How far an I/O thread reads ahead of the loop that handles its frames. */
@Timeout(120)
class ReadAheadTest {
  private static final byte[] CLIENTS_PREAMBLE = {'K', 'E', 'E', 'L', 3, 2};

  /** It is only how long a missing bound has to show itself. */
  private static final Duration QUIET = Duration.ofSeconds(2);

  private final Loopback net = new Loopback(Duration.ofDays(1));
  private final Loop data = net.host.newLoop("data");
  private final List<SocketChannel> sockets = new ArrayList<>();
  private final CompletableFuture<Boolean> unstuck = new CompletableFuture<>();
  private final Semaphore frames = new Semaphore(0);
  private final BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();

  @BeforeEach
  void listen() {
    var acceptor =
        new Network.Acceptor(
            data,
            connection -> {
              accepted.add(connection);
              return Loopback.onFrame(frame -> frames.release());
            });
    net.host.network().listen(net.address, Map.of(Plane.CLIENTS, acceptor));
  }

  @AfterEach
  void stop() throws IOException {
    unstuck.complete(true);
    for (SocketChannel socket : sockets) {
      socket.close();
    }
    net.close();
    assertThat(net.fatal).isNotDone();
  }

  @Test
  void aHalfOpenConnectionIsReadOnlyOnceItIsEstablished() throws Exception {
    Connection connection = connect();

    long sentBytes = sendEmptyFramesUntilStalled(4 << 20);
    assertThat(frames.availablePermits() * Integer.BYTES).isLessThan(100 << 10);

    data.execute(() -> connection.establish(false, ""));
    frames.acquire((int) (sentBytes / Integer.BYTES));
  }

  @Test
  void theFramesThatWaitForAStuckLoopAreBoundedHoweverManySocketsSendThem() throws Exception {
    for (int i = 0; i < 100; i++) {
      Connection connection = connect();
      CompletableFuture.runAsync(() -> connection.establish(false, ""), data::execute).join();
    }
    CompletableFuture.runAsync(() -> {}, data::execute).join();
    data.execute(unstuck::join);
    long before = usedHeapBytes();

    sendEmptyFramesUntilStalled(40 << 20);

    assertThat(usedHeapBytes() - before).isLessThan(100 << 20);
  }

  private Connection connect() throws Exception {
    var socket = SocketChannel.open(new InetSocketAddress(net.address.host(), net.address.port()));
    sockets.add(socket);
    socket.write(ByteBuffer.wrap(CLIENTS_PREAMBLE));
    socket.configureBlocking(false);
    return accepted.take();
  }

  private long sendEmptyFramesUntilStalled(long maxBytes) throws Exception {
    ByteBuffer zeroes = ByteBuffer.allocateDirect(64 << 10);
    long sentBytes = 0;
    for (long before = -1; sentBytes > before && sentBytes < maxBytes; ) {
      before = sentBytes;
      for (SocketChannel socket : sockets) {
        sentBytes += socket.write(zeroes.clear());
      }
    }
    Thread.sleep(QUIET);
    return sentBytes;
  }

  private static long usedHeapBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
