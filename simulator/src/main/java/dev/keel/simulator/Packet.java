package dev.keel.simulator;

import dev.keel.runtime.Plane;

/** What travels one way along a connection. */
sealed interface Packet {
  record Open(int port, Plane plane) implements Packet {}

  record Frame(Transmission sent) implements Packet {}

  /** The beginning of a frame that is slow to cross. */
  record Part(int soFarBytes) implements Packet {}

  record Close() implements Packet {}
}
