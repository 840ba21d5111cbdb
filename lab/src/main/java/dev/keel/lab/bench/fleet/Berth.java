package dev.keel.lab.bench.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Optional;

/**
 * Four neighbouring ports for one server. They lie below the ephemeral range, so that no outgoing
 * connection takes the port of a server that is down. A fifth is held open as the claim on them,
 * which every other run can see and which ends with its owner.
 */
record Berth(int number, ServerSocket claim) implements AutoCloseable {
  static final int PORTS = 4;
  private static final int LOWEST_PORT = 27_500;
  private static final int BERTHS = 100;

  static Berth claimFree() {
    for (int number = 0; number < BERTHS; number++) {
      Optional<Berth> berth = tryClaim(number);
      if (berth.isPresent()) {
        return berth.get();
      }
    }
    throw new IllegalStateException(
        "One machine has ports for at most " + BERTHS + " servers, and all are taken.");
  }

  int firstPort() {
    return firstPort(number);
  }

  @Override
  public void close() {
    try {
      claim.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<Berth> tryClaim(int number) {
    Berth berth;
    try {
      berth = new Berth(number, listen(firstPort(number) + PORTS));
    } catch (IOException claimed) {
      return Optional.empty();
    }
    try {
      for (int i = 0; i < PORTS; i++) {
        listen(berth.firstPort() + i).close();
      }
      return Optional.of(berth);
    } catch (IOException inUse) {
      berth.close();
      return Optional.empty();
    }
  }

  private static int firstPort(int number) {
    return LOWEST_PORT + number * (PORTS + 1);
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
