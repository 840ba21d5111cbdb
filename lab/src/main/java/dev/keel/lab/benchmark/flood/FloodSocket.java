package dev.keel.lab.benchmark.flood;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import org.jspecify.annotations.Nullable;

/** A hostile connection, with TLS or without. It never looks at what the broker answers. */
final class FloodSocket implements Closeable {
  private static final int TLS_RECORD_BYTES = 20 << 10;
  private static final ThreadLocal<ByteBuffer> SCRATCH =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(TLS_RECORD_BYTES));

  private final SocketChannel channel;
  private @Nullable SSLEngine engine;

  /** Closing resets it, or the ports would run out in TIME_WAIT. */
  FloodSocket(InetSocketAddress target, @Nullable String from) throws IOException {
    channel = SocketChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_LINGER, 0);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      if (from != null) {
        channel.bind(new InetSocketAddress(from, 0));
      }
      channel.connect(target);
    } catch (IOException refused) {
      channel.close();
      throw refused;
    }
  }

  /** The first message of a handshake. */
  static byte[] clientHello(SslContext tls) throws IOException {
    SSLEngine engine = tls.newEngine(ByteBufAllocator.DEFAULT);
    ByteBuffer hello = ByteBuffer.allocate(TLS_RECORD_BYTES);
    engine.wrap(ByteBuffer.allocate(0), hello);
    ReferenceCountUtil.release(engine);
    byte[] bytes = new byte[hello.flip().remaining()];
    hello.get(bytes);
    return bytes;
  }

  /** Later writes are encrypted. */
  void handshake(SslContext tls) throws IOException {
    SSLEngine started = tls.newEngine(ByteBufAllocator.DEFAULT);
    engine = started;
    ByteBuffer received = ByteBuffer.allocate(TLS_RECORD_BYTES);
    started.beginHandshake();
    while (started.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
      switch (started.getHandshakeStatus()) {
        case NEED_WRAP -> write(ByteBuffer.allocate(0));
        case NEED_TASK -> started.getDelegatedTask().run();
        default -> {
          SSLEngineResult result = started.unwrap(received.flip(), SCRATCH.get().clear());
          received.compact();
          if (result.getStatus() == Status.CLOSED
              || (result.getStatus() == Status.BUFFER_UNDERFLOW && channel.read(received) < 0)) {
            throw new EOFException();
          }
        }
      }
    }
  }

  /** Returns how many bytes went out. */
  long write(ByteBuffer bytes) throws IOException {
    if (engine == null) {
      return channel.write(bytes);
    }
    long sent = 0;
    do {
      ByteBuffer record = SCRATCH.get().clear();
      if (engine.wrap(bytes, record).getStatus() == Status.CLOSED) {
        throw new EOFException();
      }
      sent += channel.write(record.flip());
    } while (bytes.hasRemaining());
    return sent;
  }

  void stopBlocking() throws IOException {
    channel.configureBlocking(false);
  }

  /** Throws if the broker has closed the connection. */
  void discardInput() throws IOException {
    if (channel.read(SCRATCH.get().clear()) < 0) {
      throw new EOFException();
    }
  }

  @Override
  public void close() throws IOException {
    ReferenceCountUtil.release(engine);
    channel.close();
  }
}
