package dev.keel.lab.cluster.process.tls;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.Plane;
import dev.keel.runtime.real.tls.TlsFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Speaks Keel's framing by hand over the JDK's TLS, as an attacker's own program would. */
final class TlsPeer {
  private final SSLSocketFactory sockets;

  /** It trusts {@code ca}, and presents the certificate of {@code identity}, if it has one. */
  TlsPeer(Path ca, @Nullable TlsFiles identity) throws IOException {
    var builder =
        SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(ca.toFile());
    if (identity != null) {
      builder.keyManager(new FixedClientCertificate(identity));
    }
    sockets = ((JdkSslContext) builder.build()).context().getSocketFactory();
  }

  SSLSocket connect(Address broker) throws IOException {
    return over(new Socket(broker.host(), broker.port()), broker);
  }

  SSLSocket over(Socket plain, Address broker) throws IOException {
    return (SSLSocket) sockets.createSocket(plain, broker.host(), broker.port(), true);
  }

  /** The broker's first frame in answer to a greeting, or nothing if it closes the connection. */
  Optional<Frame> greet(Address broker, Plane plane, Frame.Hello hello) throws IOException {
    try (Socket socket = connect(broker)) {
      return greet(socket, plane, hello);
    }
  }

  static Optional<Frame> greet(Socket socket, Plane plane, Frame.Hello hello) {
    Bytes frame = Frame.CODEC.encode(hello);
    byte planeNumber =
        switch (plane) {
          case CONTROL -> 0;
          case DATA -> 1;
          case CLIENTS -> 2;
        };
    try {
      OutputStream out = socket.getOutputStream();
      out.write(
          ByteBuffer.allocate(10 + frame.length())
              .put(new byte[] {'K', 'E', 'E', 'L', 3, planeNumber})
              .putInt(frame.length())
              .put(frame.array(), frame.offset(), frame.length())
              .array());
      var in = new DataInputStream(socket.getInputStream());
      int length = in.readInt();
      // A TLS alert, read as plaintext, announces more than any frame holds.
      return length > 1 << 20
          ? Optional.empty()
          : Optional.of(Frame.CODEC.decode(Bytes.wrap(in.readNBytes(length))));
    } catch (IOException closed) {
      return Optional.empty();
    }
  }
}
