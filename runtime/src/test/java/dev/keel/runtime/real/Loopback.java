package dev.keel.runtime.real;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network.Acceptor;
import dev.keel.runtime.Plane;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A host with a client's loop and a loop for each plane, and a free port to serve at. */
final class Loopback implements AutoCloseable {
  final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
  final RealHost host;
  final Loop client;
  final Address address = freeAddress();

  Loopback(Duration handshakeTimeout) {
    host = new RealHost("test", fatal::complete, HostObserver.NONE, null, handshakeTimeout);
    client = host.newLoop("client");
  }

  Loopback() {
    this(ConnectionLimiter.HANDSHAKE_TIMEOUT);
  }

  void serve(Function<Connection, Connection.Handler> handlers) {
    Function<Connection, Connection.Handler> accept =
        connection -> {
          connection.establish(true, "");
          return handlers.apply(connection);
        };
    host.network()
        .listen(
            address,
            Map.of(
                Plane.CONTROL,
                new Acceptor(host.newLoop("control"), accept),
                Plane.DATA,
                new Acceptor(host.newLoop("data"), accept),
                Plane.CLIENTS,
                new Acceptor(host.newLoop("clients"), accept)));
  }

  void serveEchoes() {
    serve(connection -> onFrame(connection::send));
  }

  /** Connects, and sends {@code frames} in the same turn. */
  Connection connect(Address to, Plane plane, RecordingHandler recordingHandler, List<Bytes> frames)
      throws Exception {
    return onClient(
        () -> {
          Connection connection = host.network().connect(client, to, plane, recordingHandler);
          frames.forEach(connection::send);
          return connection;
        });
  }

  RecordingHandler send(Bytes... frames) throws Exception {
    RecordingHandler recordingHandler = new RecordingHandler();
    connect(address, Plane.CLIENTS, recordingHandler, List.of(frames));
    return recordingHandler;
  }

  /** A plain socket that has sent these bytes. */
  Socket raw(String hex) throws IOException {
    Socket socket = new Socket(address.host(), address.port());
    socket.setTcpNoDelay(true);
    socket.getOutputStream().write(HexFormat.of().parseHex(hex));
    return socket;
  }

  <T> T onClient(Supplier<T> task) throws Exception {
    return CompletableFuture.supplyAsync(task, client::execute).get();
  }

  static Connection.Handler onFrame(Consumer<Bytes> action) {
    return new Connection.Handler() {
      @Override
      public void onFrame(Bytes frame) {
        action.accept(frame);
      }

      @Override
      public void onClosed() {}
    };
  }

  @Override
  public void close() {
    host.close();
  }

  private static Address freeAddress() {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
