package dev.keel.cli.broker;

import dev.keel.cli.terminal.CommandException;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Locale;

/** Finds a port that is in use before anything has been started or written. */
public final class PortCheck {
  private PortCheck() {}

  /**
   * Throws a {@link CommandException}, which ends with {@code advice}, unless it could listen
   * there.
   */
  public static void requireFree(Address address, String advice) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address.host(), address.port()));
    } catch (IOException e) {
      String reason = String.valueOf(e.getMessage()).toLowerCase(Locale.ROOT);
      throw new CommandException(
          "Cannot listen at %s (%s): %s.".formatted(address, reason, advice));
    }
  }
}
