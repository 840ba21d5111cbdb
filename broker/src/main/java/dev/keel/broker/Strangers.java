package dev.keel.broker;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * What a broker refuses to a disk of which its map has no record. One that a restore has left out
 * takes the restored disks for its peers. It must not count them in a quorum, nor change what they
 * hold. One that has just joined tries again, and maps spread faster than it gets work.
 */
final class Strangers {
  private Strangers() {}

  static boolean isRefused(ClusterMap map, @Nullable DiskId caller, Request<?> request) {
    return (request instanceof DataRequest
            || request instanceof Request.Echo
            || request instanceof Request.EchoRow
            || request instanceof Request.MoveReplica)
        && map.isStranger(caller);
  }
}
