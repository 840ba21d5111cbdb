package dev.keel.lab.cluster.chaos;

import dev.keel.lab.cluster.traffic.ClientProcess;
import java.util.List;
import java.util.Locale;

/**
 * A set of clients that a partition can cut off together. Each zone reaches the brokers at
 * addresses of its own.
 */
enum ClientZone {
  /** It reaches every broker, even across a partition. */
  OPEN(0),
  WEST(1),
  EAST(2);

  static final List<ClientZone> CONFINABLE = List.of(WEST, EAST);

  private final int index;

  ClientZone(int index) {
    this.index = index;
  }

  int index() {
    return index;
  }

  String hostName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** What the log of faults calls its clients. */
  List<String> hosts() {
    return ClientProcess.hostsOf(hostName());
  }
}
