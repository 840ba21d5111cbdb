package dev.keel.lab.benchmark.flood;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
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
 * FloodKind}s. Given a token, it speaks TLS, and half of its connections show the token.
 */
public final class Flooder {
  static final String TOKEN_VARIABLE = "KEEL_FLOOD_TOKEN";

  private static final Duration TRICKLE_PERIOD = Duration.ofSeconds(1);
  private static final int GARBAGE_BYTES = 4 << 10;
  private static final int LARGE_BYTES = 15 << 20;
  private static final int TOO_LARGE_BYTES = 1 << 30;

  private static final LongAdder CONNECTIONS = new LongAdder();
  private static final LongAdder SENT_BYTES = new LongAdder();

  private final FloodedListener listener;
  private final InetSocketAddress target;
  private final ByteBuffer noise = ByteBuffer.allocateDirect(1 << 20);
  private final @Nullable String token = System.getenv(TOKEN_VARIABLE);
  private final @Nullable SslContext tls;
  private final SplittableRandom random = new SplittableRandom(1);

  private Flooder(FloodedListener listener, int brokerPort) throws IOException {
    this.listener = listener;
    this.tls = token == null ? null : trustingAnyone(listener);
    this.target =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), listener.port(brokerPort));
    while (noise.hasRemaining()) {
      noise.putLong(random.nextLong());
    }
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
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
    String shown = random.nextBoolean() ? token : null;
    try (FloodSocket socket = connect(null)) {
      if (kind == FloodKind.OVERSIZED || random.nextBoolean()) {
        greet(socket, shown);
      }
      if (kind == FloodKind.GARBAGE) {
        write(socket, noise.slice(random.nextInt(noise.capacity() - GARBAGE_BYTES), GARBAGE_BYTES));
      } else {
        write(
            socket,
            ByteBuffer.wrap(
                listener.announcement(
                    random.nextBoolean() ? LARGE_BYTES : TOO_LARGE_BYTES, shown)));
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
    @Nullable FloodSocket[] sockets = new FloodSocket[count];
    int[] sentBytes = new int[count];
    byte[] opening = opening();
    long began = System.nanoTime();
    for (long visit = 0; ; visit++) {
      LockSupport.parkNanos(began + visit * TRICKLE_PERIOD.toNanos() / count - System.nanoTime());
      int i = (int) (visit % count);
      FloodSocket socket = sockets[i];
      try {
        if (socket == null) {
          socket = connect(kind == FloodKind.SLOW ? "127.0.0.2" : null);
          sockets[i] = socket;
          sentBytes[i] = 0;
          if (kind == FloodKind.SLOW) {
            String shown = random.nextBoolean() ? token : null;
            greet(socket, shown);
            write(socket, ByteBuffer.wrap(listener.announcement(10_000, shown)));
          }
          socket.stopBlocking();
        } else {
          socket.discardInput();
          if (kind == FloodKind.SLOW) {
            write(socket, noise.slice(0, 1));
          } else if (sentBytes[i] < opening.length - 1) {
            write(socket, ByteBuffer.wrap(opening, sentBytes[i]++, 1));
          }
        }
      } catch (IOException closed) {
        close(socket);
        sockets[i] = null;
      }
    }
  }

  /** The first message that a listener expects. */
  private byte[] opening() {
    try {
      return tls == null ? listener.greeting(null) : FloodSocket.clientHello(tls);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void greet(FloodSocket socket, @Nullable String shown) throws IOException {
    if (tls != null) {
      socket.handshake(tls);
    }
    write(socket, ByteBuffer.wrap(listener.greeting(shown)));
  }

  private FloodSocket connect(@Nullable String from) throws IOException {
    FloodSocket socket = new FloodSocket(target, from);
    CONNECTIONS.increment();
    return socket;
  }

  private static SslContext trustingAnyone(FloodedListener listener) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null);
    if (listener == FloodedListener.GRPC) {
      builder.applicationProtocolConfig(
          new ApplicationProtocolConfig(
              ApplicationProtocolConfig.Protocol.ALPN,
              ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
              ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
              ApplicationProtocolNames.HTTP_2));
    }
    return builder.build();
  }

  private static void write(FloodSocket socket, ByteBuffer bytes) throws IOException {
    SENT_BYTES.add(socket.write(bytes));
  }

  private static void close(@Nullable FloodSocket socket) {
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
