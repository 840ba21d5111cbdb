package dev.keel.lab.cluster.traffic;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.DiskId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A client process's {@link RawConnection}s, one to each broker that it has probed. */
final class RawConnections {
  private final ClientProcess clientProcess;
  private final Map<Address, RawConnection> connections = new HashMap<>();

  RawConnections(ClientProcess clientProcess) {
    this.clientProcess = clientProcess;
  }

  RawConnection to(Address address) {
    // A probe has no signed location, so where one is needed it greets as a broker to reach the
    // gate.
    DiskId self = clientProcess.hasAccessToken ? new DiskId(0) : null;
    return connections.computeIfAbsent(
        address,
        unused -> new RawConnection(clientProcess.loop, clientProcess.network, address, self));
  }

  /** Goes on only if the client process's client knows where the disk is. */
  void find(DiskId disk, Consumer<Address> next) {
    clientProcess.look(
        clientProcess.keel.clusterAdmin().view(), view -> view.addressOf(disk).ifPresent(next));
  }
}
