package dev.keel.lab.benchmark.flood;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A process that floods one broker on loopback, and then prints how many connections it made and
 * how many bytes it sent. Its arguments are the broker's port, the seconds and the {@link
 * FloodKind}s.
 */
public final class Flooder {
  private static final Duration TRICKLE_PERIOD = Duration.ofSeconds(1);
  private static final int GARBAGE_BYTES = 4 << 10;
  private static final int LARGE_BYTES = 15 << 20;
  private static final int TOO_LARGE_BYTES = 1 << 30;

  private static final LongAdder CONNECTIONS = new LongAdder();
  private static final LongAdder SENT_BYTES = new LongAdder();

  private final FloodedListener listener;
  private final InetSocketAddress target;
  private final ByteBuffer noise = ByteBuffer.allocateDirect(1 << 20);
  private final ByteBuffer discarded = ByteBuffer.allocateDirect(1 << 10);
  private final SplittableRandom random = new SplittableRandom(1);

  private Flooder(FloodedListener listener, int brokerPort) {
    this.listener = listener;
    this.target =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), listener.port(brokerPort));
    while (noise.hasRemaining()) {
      noise.putLong(random.nextLong());
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    for (String kind : List.of(arguments).subList(2, arguments.length)) {
      for (FloodedListener listener : FloodedListener.values()) {
        Flooder flooder = new Flooder(listener, Integer.parseInt(arguments[0]));
        Thread.ofPlatform().daemon().start(() -> flooder.flood(FloodKind.valueOf(kind)));
      }
    }
    Thread.sleep(Duration.ofSeconds(Long.parseLong(arguments[1])));
    System.out.println(CONNECTIONS + " " + SENT_BYTES);
  }

  private void flood(FloodKind kind) {
    switch (kind) {
      case GARBAGE, OVERSIZED -> {
        while (true) {
          sendAndWait(kind);
        }
      }
      case HALF_OPEN -> hold(kind, listener.heldConnections / 4);
      case SLOW -> hold(kind, listener.heldConnections * 4 / 5);
    }
  }

  private void sendAndWait(FloodKind kind) {
    try (SocketChannel socket = connect(null)) {
      if (kind == FloodKind.OVERSIZED || random.nextBoolean()) {
        write(socket, ByteBuffer.wrap(listener.greeting()));
      }
      if (kind == FloodKind.GARBAGE) {
        write(socket, noise.slice(random.nextInt(noise.capacity() - GARBAGE_BYTES), GARBAGE_BYTES));
      } else {
        write(
            socket,
            ByteBuffer.wrap(
                listener.announcement(random.nextBoolean() ? LARGE_BYTES : TOO_LARGE_BYTES)));
        for (int sent = 0; sent < LARGE_BYTES; sent += noise.capacity()) {
          write(socket, noise.clear());
        }
      }
      // A reset at once would discard the bytes before the broker had read them.
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    } catch (IOException closed) {
      // The next connection follows.
    }
  }

  /** Visits each connection once in a period, to send a byte or to open it again. */
  private void hold(FloodKind kind, int count) {
    SocketChannel[] sockets = new SocketChannel[count];
    int[] sentBytes = new int[count];
    byte[] greeting = listener.greeting();
    long began = System.nanoTime();
    for (long visit = 0; ; visit++) {
      LockSupport.parkNanos(began + visit * TRICKLE_PERIOD.toNanos() / count - System.nanoTime());
      int i = (int) (visit % count);
      try {
        if (sockets[i] == null || !sockets[i].isOpen()) {
          sockets[i] = open(kind);
          sentBytes[i] = 0;
        } else if (sockets[i].read(discarded.clear()) < 0) {
          sockets[i].close();
        } else if (kind == FloodKind.SLOW) {
          write(sockets[i], noise.slice(0, 1));
        } else if (sentBytes[i] < greeting.length - 1) {
          write(sockets[i], ByteBuffer.wrap(greeting, sentBytes[i]++, 1));
        }
      } catch (IOException closed) {
        close(sockets[i]);
      }
    }
  }

  private SocketChannel open(FloodKind kind) throws IOException {
    SocketChannel socket = connect(kind == FloodKind.SLOW ? "127.0.0.2" : null);
    try {
      if (kind == FloodKind.SLOW) {
        write(socket, ByteBuffer.wrap(listener.greeting()));
        write(socket, ByteBuffer.wrap(listener.announcement(10_000)));
      }
      socket.configureBlocking(false);
      return socket;
    } catch (IOException closed) {
      socket.close();
      throw closed;
    }
  }

  /** Closing resets it, or the ports would run out in TIME_WAIT. */
  private SocketChannel connect(@Nullable String from) throws IOException {
    SocketChannel socket = SocketChannel.open();
    try {
      socket.setOption(StandardSocketOptions.SO_LINGER, 0);
      if (from != null) {
        socket.bind(new InetSocketAddress(from, 0));
      }
      socket.connect(target);
    } catch (IOException refused) {
      socket.close();
      throw refused;
    }
    CONNECTIONS.increment();
    return socket;
  }

  private static void write(SocketChannel socket, ByteBuffer bytes) throws IOException {
    SENT_BYTES.add(socket.write(bytes));
  }

  private static void close(@Nullable SocketChannel socket) {
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
