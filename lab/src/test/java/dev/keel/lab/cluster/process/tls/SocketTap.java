package dev.keel.lab.cluster.process.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A TCP proxy in front of one listener, which keeps every byte that passes in either direction. */
final class SocketTap implements AutoCloseable {
  private static final int BACKLOG = 128;
  private static final String ESTABLISHED = "01";

  private final ServerSocket front;
  private final int listenerPort;
  private final List<ByteArrayOutputStream> streams = new CopyOnWriteArrayList<>();
  private final Set<Integer> ownPorts = ConcurrentHashMap.newKeySet();

  SocketTap(int frontPort, int listenerPort) throws IOException {
    this.front = new ServerSocket(frontPort, BACKLOG, InetAddress.getLoopbackAddress());
    this.listenerPort = listenerPort;
    Thread.ofPlatform().daemon().start(this::acceptAll);
  }

  String address() {
    return "127.0.0.1:" + front.getLocalPort();
  }

  /** What has passed so far, for each direction of each connection, with a character for a byte. */
  List<String> streams() {
    return streams.stream().map(stream -> stream.toString(ISO_8859_1)).toList();
  }

  /**
   * The ports of connections to the listener that the kernel has now, and that are not this tap's.
   */
  List<Integer> bypassingPorts() throws IOException {
    List<Integer> peers = new ArrayList<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        String[] columns = line.strip().split("\\s+", -1);
        if (columns[3].equals(ESTABLISHED) && portIn(columns[1]) == listenerPort) {
          peers.add(portIn(columns[2]));
        }
      }
    }
    peers.removeAll(ownPorts);
    return peers;
  }

  @Override
  public void close() throws IOException {
    front.close();
  }

  private static int portIn(String column) {
    return Integer.parseInt(column.substring(column.indexOf(':') + 1), 16);
  }

  private void acceptAll() {
    while (!front.isClosed()) {
      try {
        forward(front.accept());
      } catch (IOException closedOrRefused) {
        // Either the tap has closed, or the broker does not listen yet and its caller will retry.
      }
    }
  }

  private void forward(Socket caller) throws IOException {
    var listener = new Socket();
    try {
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      ownPorts.add(listener.getLocalPort());
      listener.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), listenerPort));
      listener.setTcpNoDelay(true);
      caller.setTcpNoDelay(true);
    } catch (IOException refused) {
      listener.close();
      caller.close();
      throw refused;
    }
    Thread.ofPlatform().daemon().start(() -> copy(caller, listener));
    Thread.ofPlatform().daemon().start(() -> copy(listener, caller));
  }

  private void copy(Socket from, Socket to) {
    var seen = new ByteArrayOutputStream();
    streams.add(seen);
    byte[] buffer = new byte[16 << 10];
    try (from;
        to) {
      for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
        seen.write(buffer, 0, length);
        to.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException closed) {
      // Both sockets are now closed, as the broken one's peer expects.
    }
  }
}
