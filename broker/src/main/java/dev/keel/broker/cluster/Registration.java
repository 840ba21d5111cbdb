package dev.keel.broker.cluster;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.runtime.rpc.Links;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps asking the root's leader, for as long as the roster does not show this broker as it is. */
final class Registration {
  private static final Logger LOG = LoggerFactory.getLogger(Registration.class);

  private final Beliefs beliefs;
  private final SavedMap saved;
  private final Links links;
  private boolean registered;
  private boolean asking;
  private boolean warned;

  Registration(Beliefs beliefs, SavedMap saved, Links links) {
    this.beliefs = beliefs;
    this.saved = saved;
    this.links = links;
    saved.onChange(this::checkRoster);
    checkRoster();
  }

  void askIfNeeded() {
    LeaderHint root = beliefs.leaderOf(VnodeId.ROOT);
    if (!registered && !asking && root != null) {
      asking = true;
      links.call(
          root.leader(), new ClusterRequest.Register(beliefs.self().broker()), this::answered);
    }
  }

  private void answered(Result<ClusterMap> result) {
    asking = false;
    switch (result) {
      case Result.Ok<ClusterMap>(var map) -> saved.offer(map);
      case Result.Failed<ClusterMap>(var failure) -> {
        if (!failure.isTransient() && !warned) {
          warned = true;
          LOG.warn("Not on the roster yet, and still trying. {}", failure.message());
        }
      }
    }
  }

  private void checkRoster() {
    ClusterMap map = saved.current();
    registered = map != null && map.roster().contains(beliefs.self().broker());
  }
}
