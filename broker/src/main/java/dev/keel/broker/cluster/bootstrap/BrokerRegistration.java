package dev.keel.broker.cluster.bootstrap;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.runtime.rpc.ConnectionPool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers this broker with the root's leader, and retries until the roster shows its current id,
 * disk and address. A broker that is dropped while it is draining stays out until its next start.
 */
public final class BrokerRegistration {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerRegistration.class);

  private final MemberList members;
  private final ClusterMapStore mapStore;
  private final ConnectionPool connections;
  private boolean registered;
  private boolean draining;
  private boolean removed;
  private boolean inFlight;
  private boolean warned;

  public BrokerRegistration(
      MemberList members, ClusterMapStore mapStore, ConnectionPool connections) {
    this.members = members;
    this.mapStore = mapStore;
    this.connections = connections;
    mapStore.onChange(this::checkRoster);
    checkRoster();
  }

  public void registerIfNeeded() {
    LeaderHint root = members.leaderOf(VnodeId.ROOT);
    if (!registered && !removed && !inFlight && root != null) {
      inFlight = true;
      connections.call(
          root.leader(), new ClusterRequest.Register(members.self().broker()), this::onResponse);
    }
  }

  private void onResponse(Result<ClusterMap> result) {
    inFlight = false;
    switch (result) {
      case Result.Ok<ClusterMap>(var map) -> mapStore.offer(map);
      case Result.Failed<ClusterMap>(var failure) -> {
        if (!failure.isTransient() && !warned) {
          warned = true;
          LOG.warn("Not on the roster yet, and still trying. {}", failure.message());
        }
      }
    }
  }

  private void checkRoster() {
    ClusterMap map = mapStore.current();
    registered = map != null && map.roster().contains(members.self().broker());
    DiskId self = members.self().disk();
    if (map != null && draining && map.broker(self).isEmpty()) {
      removed = true;
      LOG.info("This broker has been removed, so stop it. If it is started again, it joins anew.");
    }
    draining = map != null && map.isDraining(self);
  }
}
