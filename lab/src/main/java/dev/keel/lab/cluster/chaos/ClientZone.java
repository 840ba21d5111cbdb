package dev.keel.lab.cluster.chaos;

import dev.keel.lab.cluster.traffic.ClientProcess;
import java.util.List;
import java.util.Locale;

/** Where clients are. Each quarter reaches the brokers by a door of its own, which can be shut. */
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
