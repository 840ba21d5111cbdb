package dev.keel.client.internal.session;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Routes;
import dev.keel.protocol.cluster.VnodeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The arcs of the ring, and the brokers, that one client has had a use for. Each hash has the owner
 * that the latest map gave it. So a hash that a split has taken from a known arc keeps its old
 * owner, until a broker refuses a request for it.
 */
final class RoutingTable {
  private record Owner(@Nullable VnodeId vnode, long epoch) {}

  /** Each owner holds up to the next one's first hash. */
  private final NavigableMap<Long, Owner> byFirstHash =
      new TreeMap<>(Map.of(Long.MIN_VALUE, new Owner(null, 0)));

  private final Map<DiskId, Routes.BrokerRoute> brokers = new LinkedHashMap<>();

  @Nullable VnodeId ownerOf(long hash) {
    return ownerAt(hash).vnode();
  }

  Optional<Routes.BrokerRoute> broker(DiskId disk) {
    return Optional.ofNullable(brokers.get(disk));
  }

  List<Long> firstHashes() {
    return byFirstHash.keySet().stream().filter(hash -> ownerOf(hash) != null).toList();
  }

  Set<DiskId> brokers() {
    return brokers.keySet();
  }

  /** Takes in an answer, and returns those of its arcs that are not older than what is known. */
  List<Routes.Arc> merge(Routes routes) {
    routes.brokers().forEach(broker -> brokers.put(broker.disk(), broker));
    List<Routes.Arc> taken = new ArrayList<>();
    for (Routes.Arc arc : routes.arcs()) {
      byFirstHash.put(arc.first(), ownerAt(arc.first()));
      if (arc.last() < Long.MAX_VALUE) {
        byFirstHash.put(arc.last() + 1, ownerAt(arc.last() + 1));
      }
      Owner offered = new Owner(arc.vnode(), routes.epoch());
      byFirstHash
          .subMap(arc.first(), true, arc.last(), true)
          .replaceAll((first, known) -> known.epoch() <= offered.epoch() ? offered : known);
      if (ownerAt(arc.first()).equals(offered)) {
        taken.add(arc);
      }
    }
    return taken;
  }

  /** Any answer now overrides what is known. */
  void forgetEpochs() {
    byFirstHash.replaceAll((first, known) -> new Owner(known.vnode(), 0));
  }

  private Owner ownerAt(long hash) {
    return requireNonNull(byFirstHash.floorEntry(hash)).getValue();
  }
}
