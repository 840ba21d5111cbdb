package dev.keel.client.internal.session;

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

/** The arcs of the ring, and the brokers, that one client has had a use for. */
final class RoutingTable {
  private record KnownArc(Routes.Arc arc, long epoch) {}

  private final NavigableMap<Long, KnownArc> byFirstHash = new TreeMap<>();
  private final Map<DiskId, Routes.BrokerRoute> brokers = new LinkedHashMap<>();

  @Nullable VnodeId ownerOf(long hash) {
    Map.Entry<Long, KnownArc> nearest = byFirstHash.floorEntry(hash);
    return nearest != null && hash <= nearest.getValue().arc().last()
        ? nearest.getValue().arc().vnode()
        : null;
  }

  Optional<Routes.BrokerRoute> broker(DiskId disk) {
    return Optional.ofNullable(brokers.get(disk));
  }

  Set<Long> firstHashes() {
    return byFirstHash.keySet();
  }

  Set<DiskId> brokers() {
    return brokers.keySet();
  }

  /** Takes in an answer, and returns those of its arcs that are not older than what is known. */
  List<Routes.Arc> merge(Routes routes) {
    routes.brokers().forEach(broker -> brokers.put(broker.disk(), broker));
    List<Routes.Arc> taken = new ArrayList<>();
    for (Routes.Arc arc : routes.arcs()) {
      KnownArc known = byFirstHash.get(arc.first());
      if (known == null || known.epoch() <= routes.epoch()) {
        byFirstHash.put(arc.first(), new KnownArc(arc, routes.epoch()));
        taken.add(arc);
      }
    }
    return taken;
  }
}
