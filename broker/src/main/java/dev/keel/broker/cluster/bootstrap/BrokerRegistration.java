package dev.keel.broker.cluster.bootstrap;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.cluster.map.RootState;
import dev.keel.broker.liveness.gossip.GossipMessenger;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers this broker with the root's leader, and retries until the roster shows its current id,
 * disk and address. A broker that has been removed stays out until its next start. One whose id is
 * in use stops, or it would wait unseen and take the id at the other's next restart.
 */
public final class BrokerRegistration {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerRegistration.class);

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);

  private final MemberList members;
  private final ClusterMapStore mapStore;
  private final ConnectionPool connections;
  private final GossipMessenger gossipMessenger;
  private final Consumer<Failure> onMustStop;
  private boolean registered;
  private boolean hasBeenOnRoster;
  private boolean givenUp;
  private boolean inFlight;
  private @Nullable Failure lastWarning;

  public BrokerRegistration(
      MemberList members,
      ClusterMapStore mapStore,
      ConnectionPool connections,
      GossipMessenger gossipMessenger,
      Consumer<Failure> onMustStop) {
    this.members = members;
    this.mapStore = mapStore;
    this.connections = connections;
    this.gossipMessenger = gossipMessenger;
    this.onMustStop = onMustStop;
    mapStore.onChange(this::checkRoster);
    checkRoster();
  }

  /** Since this boot began. */
  public boolean hasBeenOnRoster() {
    return hasBeenOnRoster;
  }

  public void registerIfNeeded(boolean empty, long startEpoch) {
    LeaderHint root = members.leaderOf(VnodeId.ROOT);
    ClusterMap held = mapStore.current();
    if (!registered && !givenUp && !inFlight && root != null && held != null) {
      inFlight = true;
      connections.call(
          root.leader(),
          new ClusterRequest.Register(
              members.self().broker(), empty, startEpoch, held.epoch(), held.rosterDisks()),
          result -> {
            inFlight = false;
            Callback.<ClusterMap>of(mapStore::offer, this::onRefusal).complete(result);
          });
    }
  }

  private void onRefusal(Failure failure) {
    if (failure.code() == ErrorCode.FORBIDDEN) {
      givenUp = true;
      LOG.info("{}", failure.message());
    } else if (!failure.isTransient()) {
      if (!failure.equals(lastWarning)) {
        lastWarning = failure;
        LOG.warn("Not on the roster yet. {}", failure.message());
      }
      stopIfIdIsInUse();
    }
  }

  /** A replaced disk that a Raft group still counts on goes on voting. */
  private void stopIfIdIsInUse() {
    ClusterMap map = requireNonNull(mapStore.current());
    Broker self = members.self().broker();
    Broker holder = map.brokerNamed(self.id()).orElse(null);
    if (holder == null || (!holder.disk().equals(self.disk()) && map.hasReplicaOn(self.disk()))) {
      return;
    }
    gossipMessenger.findOtherProcess(
        holder,
        PING_TIMEOUT,
        running -> {
          if (running && !givenUp) {
            givenUp = true;
            if (map.fencedSince(self.disk()) > 0) {
              LOG.warn(
                  "A recovery has replaced this data directory. Stop this broker once you have dealt with its orphaned tails.");
            } else {
              onMustStop.accept(RootState.idTaken(holder));
            }
          }
        });
  }

  private void checkRoster() {
    ClusterMap map = mapStore.current();
    registered = map != null && map.roster().contains(members.self().broker());
    hasBeenOnRoster |= map != null && map.broker(members.self().disk()).isPresent();
  }
}
