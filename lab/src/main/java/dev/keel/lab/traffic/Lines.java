package dev.keel.lab.traffic;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.DiskId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A station's bare lines, one to each broker that it has probed. */
final class Lines {
  private final Station station;
  private final Map<Address, BareLine> lines = new HashMap<>();

  Lines(Station station) {
    this.station = station;
  }

  BareLine to(Address address) {
    return lines.computeIfAbsent(
        address, unused -> new BareLine(station.loop, station.network, address, null));
  }

  /** Goes on only if the station's client knows where the disk is. */
  void find(DiskId disk, Consumer<Address> next) {
    station.look(station.keel.admin().view(), view -> view.addressOf(disk).ifPresent(next));
  }
}
