package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The broker in whose process a gateway runs, and whose cut links it shares.
 *
 * @param address the one that it advertises
 */
public record HostBroker(Address address, Supplier<Optional<ClusterView>> view) {
  /**
   * A third broker for a tunnel, if gossip holds the peer to be up. It is drawn at random, so dials
   * that are repeated find a way round the cut if any has one.
   */
  Optional<Address> relayTo(DiskId peer, RandomGenerator random) {
    ClusterView now = view.get().orElse(null);
    if (now == null || now.inMinority() || !now.isUp(peer)) {
      return Optional.empty();
    }
    List<Address> others =
        now.map().roster().stream()
            .map(Broker::disk)
            .filter(disk -> !disk.equals(peer) && now.isUp(disk) && !now.isSuspected(disk))
            .flatMap(disk -> now.addressOf(disk).stream())
            .filter(other -> !other.equals(address))
            .toList();
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(others.get(random.nextInt(others.size())));
  }
}
