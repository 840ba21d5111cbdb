package dev.keel.broker.cluster.bootstrap;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.rpc.ConnectionPool;
import java.util.function.Consumer;

/**
 * Stops a broker that a declared restore has missed, once it calls a peer and finds the restored
 * cluster serving there.
 */
public final class SupersededCheck implements ConnectionPool.Listener {
  private final ClusterMapStore mapStore;
  private final Consumer<Failure> onMustStop;

  public SupersededCheck(ClusterMapStore mapStore, Consumer<Failure> onMustStop) {
    this.mapStore = mapStore;
    this.onMustStop = onMustStop;
  }

  @Override
  public void met(ClusterLineage other) {
    ClusterMap map = mapStore.current();
    if (map != null
        && !other.origin().equals(mapStore.cluster())
        && other.supersedes(map.lineage())) {
      onMustStop.accept(
          Failure.refused(
              ErrorCode.WRONG_CLUSTER,
              "The cluster has been restored from a backup as '%s', and this data directory has not. If it is one of the copies, run keel restore on it with that name. If not, start this broker with an empty one."
                  .formatted(other.restores().getLast())));
    }
  }
}
