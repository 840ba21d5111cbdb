package dev.keel.simulator;

import dev.keel.protocol.Bytes;
import dev.keel.runtime.Plane;

/** What travels one way along a connection. */
sealed interface Packet {
  record Open(int port, Plane plane) implements Packet {}

  record Frame(Bytes bytes) implements Packet {}

  record Close() implements Packet {}
}
