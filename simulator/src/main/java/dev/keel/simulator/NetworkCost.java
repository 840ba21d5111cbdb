package dev.keel.simulator;

import java.time.Duration;

/**
 * The CPU time that the network takes from a machine's one core, which all its loops share.
 *
 * @param packet to send or to receive one packet. The frames that a loop sends on a connection in
 *     one turn share a packet, as do those that it receives, so a busy loop pays less for each
 * @param handshake to open a connection, or to accept one
 */
public record NetworkCost(Duration packet, Duration handshake) {
  public static final NetworkCost FREE = new NetworkCost(Duration.ZERO, Duration.ZERO);

  public NetworkCost times(double factor) {
    return new NetworkCost(
        Duration.ofNanos((long) (packet.toNanos() * factor)),
        Duration.ofNanos((long) (handshake.toNanos() * factor)));
  }
}
