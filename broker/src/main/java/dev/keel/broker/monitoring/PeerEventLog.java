package dev.keel.broker.monitoring;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs what this broker learns of the others: from its own control connections, and from gossip.
 */
public final class PeerEventLog implements ConnectionPool.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(PeerEventLog.class);

  private final Loop loop;
  private final DiskId self;
  private final ConnectionPool peers;
  private final EventMetrics metrics;
  private final Map<DiskId, Long> suspectedSinceNanos = new HashMap<>();
  private @Nullable ClusterView view;

  public PeerEventLog(Loop loop, DiskId self, ConnectionPool peers, EventMetrics metrics) {
    this.loop = loop;
    this.self = self;
    this.peers = peers;
    this.metrics = metrics;
  }

  /**
   * A broker that has yet to start, has said that it is stopping or is known to be down is no news.
   */
  @Override
  public void down(DiskId peer) {
    BrokerLiveness seen = view == null ? null : view.liveness().get(peer);
    if (seen != null
        && seen.up()
        && !seen.condition().stopping()
        && suspectedSinceNanos.putIfAbsent(peer, loop.nanoTime()) == null) {
      metrics.suspicions.inc();
      LOG.warn(
          "Broker {} is suspected: its connection {}.",
          nameOf(peer),
          peers.wentSilent(peer) ? "went silent" : "closed");
    }
  }

  @Override
  public void up(DiskId peer) {
    Long since = suspectedSinceNanos.remove(peer);
    if (since != null) {
      LOG.info(
          "Broker {} answers again, after {} ms.",
          nameOf(peer),
          (loop.nanoTime() - since) / 1_000_000);
    }
  }

  public void update(ClusterView next) {
    ClusterView before = view;
    view = next;
    if (before == null) {
      LOG.info(
          "This broker is in a cluster of {} brokers, with disk id {}.",
          next.map().roster().size(),
          self);
      return;
    }
    if (next.inMinority() && !before.inMinority()) {
      LOG.warn(
          "This broker reaches fewer than half of the cluster, so it refuses produces and commits.");
    } else if (before.inMinority() && !next.inMinority()) {
      LOG.info("This broker reaches a majority of the cluster again.");
    }
    if (next.map().epoch() != before.map().epoch()) {
      logJoins(before.map(), next.map());
    }
    if (next.liveness().equals(before.liveness())) {
      return;
    }
    for (BrokerLiveness now : next.liveness().values()) {
      BrokerLiveness was = before.liveness().get(now.disk());
      if (was != null
          && !was.equals(now)
          && !now.disk().equals(self)
          && next.nameOf(now.disk()).isPresent()) {
        logChange(was, now);
      }
    }
  }

  boolean isSuspected(DiskId peer) {
    return suspectedSinceNanos.containsKey(peer) || (view != null && !view.isUp(peer));
  }

  String nameOf(DiskId disk) {
    return Optional.ofNullable(view)
        .flatMap(known -> known.nameOf(disk))
        .map(BrokerId::value)
        .orElse("with disk id " + disk);
  }

  private static void logJoins(ClusterMap before, ClusterMap after) {
    Set<DiskId> known = before.roster().stream().map(Broker::disk).collect(Collectors.toSet());
    after.roster().stream()
        .filter(broker -> !known.contains(broker.disk()))
        .forEach(
            broker ->
                LOG.info(
                    "Broker {} has joined the roster, with disk id {}.",
                    broker.id(),
                    broker.disk()));
  }

  private void logChange(BrokerLiveness was, BrokerLiveness now) {
    String name = nameOf(now.disk());
    if (was.up() && !now.up()) {
      suspectedSinceNanos.remove(now.disk());
      if (was.condition().stopping()) {
        LOG.info("Broker {} has stopped, as it was asked to.", name);
      } else {
        LOG.warn("Broker {} is down: gossip finds no broker that reaches it.", name);
      }
    } else if (now.up() && !was.boot().equals(now.boot())) {
      LOG.info("Broker {} is back, after a restart.", name);
    } else if (now.up() && !was.up()) {
      LOG.info("Broker {} is back. It did not restart, so it was paused or cut off.", name);
    }
  }
}
