package dev.keel.broker.liveness;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.ServerConnection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Pings a few fixed brokers all the time, and reports on each to the clients and brokers that have
 * subscribed to it. That spares a waiting reader its own pings, and spares a caller the full
 * timeout of a broker that is known to be silent. Each loop has one, which watches the same loop of
 * its peers.
 */
public final class PeerWatcher implements ConnectionPool.Listener {
  /** Subscribers with another cluster map may ask about other brokers, but cannot make a mesh. */
  private static final int MOST_WATCHED = 8;

  private static final class Watched {
    final Set<ServerConnection> subscribers = new LinkedHashSet<>();

    /** Null until the first dial has ended. */
    Notice.@Nullable PeerStatus status;
  }

  private final DiskId self;
  private final ConnectionPool peers;
  private final Map<DiskId, Watched> watched = new LinkedHashMap<>();
  private @Nullable ClusterMap map;
  private List<DiskId> assigned = List.of();

  public PeerWatcher(DiskId self, ConnectionPool peers) {
    this.self = self;
    this.peers = peers;
    peers.listen(this);
  }

  public void update(ClusterMap next) {
    if (map == null || map.epoch() < next.epoch()) {
      map = next;
      assigned = next.watchedBy(self);
      assigned.forEach(this::watch);
      dropTheUnwanted();
    }
  }

  /** A subscriber that is not answered goes on pinging for itself. */
  public void subscribe(ServerConnection subscriber, DiskId peer) {
    if (watched.containsKey(peer)
        || (watched.size() < MOST_WATCHED && map != null && map.broker(peer).isPresent())) {
      Watched entry = watch(peer);
      entry.subscribers.add(subscriber);
      if (entry.status != null) {
        subscriber.tell(entry.status);
      }
    }
  }

  public void closed(ServerConnection subscriber) {
    watched.values().forEach(entry -> entry.subscribers.remove(subscriber));
    dropTheUnwanted();
  }

  @Override
  public void up(DiskId peer) {
    responsive(peer, true);
  }

  @Override
  public void down(DiskId peer) {
    responsive(peer, false);
  }

  @Override
  public void responsive(DiskId peer, boolean responsive) {
    Watched entry = watched.get(peer);
    var status = new Notice.PeerStatus(peer, responsive);
    if (entry != null && !status.equals(entry.status)) {
      entry.status = status;
      List.copyOf(entry.subscribers).forEach(subscriber -> subscriber.tell(status));
    }
  }

  private Watched watch(DiskId peer) {
    Watched entry = watched.get(peer);
    if (entry == null) {
      entry = new Watched();
      watched.put(peer, entry);
      peers.watch(peer);
      if (peers.isUp(peer) || peers.isDown(peer)) {
        responsive(peer, peers.isUp(peer));
      }
    }
    return entry;
  }

  private void dropTheUnwanted() {
    watched
        .entrySet()
        .removeIf(
            entry -> {
              boolean unwanted =
                  entry.getValue().subscribers.isEmpty() && !assigned.contains(entry.getKey());
              if (unwanted) {
                peers.unwatch(entry.getKey());
              }
              return unwanted;
            });
  }
}
