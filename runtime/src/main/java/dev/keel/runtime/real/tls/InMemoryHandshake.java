package dev.keel.runtime.real.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * A broker's handshake with itself, with no socket. It finds a wrong name, key or CA before any
 * peer does, and loads the classes that would delay the first real handshake.
 */
final class InMemoryHandshake {
  private static final int BUFFER_BYTES = 64 << 10;

  /** More than the JDK's engine needs, which takes one record at a time. */
  private static final int STEPS = 32;

  private InMemoryHandshake() {}

  /** Throws unless each end accepts the other as a broker at {@code host}. */
  static void run(SslContext dialer, SslContext listener, String host) throws SSLException {
    // With no port, the session is not kept for resumption.
    SSLEngine client = dialer.newEngine(ByteBufAllocator.DEFAULT, host, -1);
    SSLEngine server = listener.newEngine(ByteBufAllocator.DEFAULT);
    try {
      ByteBuffer toServer = ByteBuffer.allocate(BUFFER_BYTES);
      ByteBuffer toClient = ByteBuffer.allocate(BUFFER_BYTES);
      ByteBuffer plaintext = ByteBuffer.allocate(BUFFER_BYTES);
      for (int i = 0; i < STEPS; i++) {
        step(client, toClient, toServer, plaintext);
        step(server, toServer, toClient, plaintext);
      }
      if (!BrokerCertificates.isPeerABroker(server.getSession())) {
        throw new SSLException("its alternative names lack the URI " + BrokerCertificates.URI);
      }
    } finally {
      ReferenceCountUtil.release(client);
      ReferenceCountUtil.release(server);
    }
  }

  private static void step(SSLEngine engine, ByteBuffer in, ByteBuffer out, ByteBuffer plaintext)
      throws SSLException {
    engine.unwrap(in.flip(), plaintext);
    in.compact();
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
    engine.wrap(ByteBuffer.allocate(0), out);
  }
}
