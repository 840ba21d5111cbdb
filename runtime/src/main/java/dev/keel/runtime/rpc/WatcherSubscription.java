package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.Notice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gets one connection the reports of a watcher of its peer, so a report goes only to those who have
 * dealings with its subject. A small pool subscribes at once if it is connected to a watcher
 * anyway. Otherwise a client dials one for each connection that it uses, and a broker only when its
 * peer is slow.
 */
final class WatcherSubscription {
  private final ConnectionPool pool;
  private final PeerDirectory directory;
  private final DiskId peer;
  private final PeerConnection connection;
  private List<DiskId> candidates;
  private @Nullable PeerConnection watcher;

  WatcherSubscription(
      ConnectionPool pool, PeerDirectory directory, DiskId peer, PeerConnection connection) {
    this.pool = pool;
    this.directory = directory;
    this.peer = peer;
    this.connection = connection;
    this.candidates = directory.watchersOf(peer);
  }

  void tick() {
    if (watcher != null && connection.reliesOnWatcher()) {
      watcher.keepAlive();
    } else if (watcher == null && (pool.subscribesForAll() || connection.needsWatcher())) {
      subscribe();
    }
  }

  /** A subscription ends with the socket that it was made on. */
  void endIfAt(PeerConnection lost) {
    if (lost.equals(watcher)) {
      watcher = null;
      connection.watcherLost();
    }
  }

  private void subscribe() {
    for (DiskId candidate : candidates) {
      if (pool.isUp(candidate)) {
        subscribeAt(candidate);
        return;
      }
    }
    if (connection.needsWatcher() && pool.mayDialWatcher()) {
      candidates = directory.watchersOf(peer);
      candidates.stream()
          .filter(candidate -> !pool.isDown(candidate))
          .findFirst()
          .ifPresent(this::subscribeAt);
    }
  }

  private void subscribeAt(DiskId candidate) {
    watcher = pool.connectionToWatcher(candidate);
    watcher.tell(new Notice.Watch(peer));
  }
}
