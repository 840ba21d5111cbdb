package dev.keel.broker.cluster;

import dev.keel.broker.cluster.map.RootState;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Departure;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.ClusterRequest;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a broker's id may pass to another disk. That gives the old disk up at once, and
 * the newcomer may be a mistake: a second host with the same id, or a volume that was not mounted.
 */
final class DiskReplacement {
  private DiskReplacement() {}

  /** Why the id must stay with its {@code holder} for now, or null. */
  static @Nullable Failure refusalOf(
      ClusterRequest.Register request,
      Broker holder,
      ClusterMap map,
      Predicate<DiskId> isUp,
      Predicate<DiskId> isDispensable) {
    DiskId old = holder.disk();
    if (isUp.test(old)) {
      return RootState.idTaken(holder);
    }
    if (map.departures().get(old) == Departure.REMOVE) {
      return null;
    }
    if (!map.isLost(old) && !holder.address().equals(request.broker().address())) {
      return Failure.refused(
          ErrorCode.CONFLICT,
          "Broker %s is on the roster at %s. Its id passes to another address once it is lost (--lost-after), or removed."
              .formatted(holder.id(), holder.address()));
    }
    // A directory that once stood in for the volume is not empty, but restores no majority either.
    if (!map.hasReplicaOn(request.broker().disk())
        && isNeededForAMajority(old, map, isUp, isDispensable)) {
      return Failure.refused(
          ErrorCode.CONFLICT,
          "This data directory %s, and some data may have no majority without the old disk of broker %s. Start it with that disk: is its volume mounted? If that is gone, start the other brokers that are down, or %s."
              .formatted(
                  request.empty() ? "is empty" : "was replaced earlier",
                  holder.id(),
                  request.empty() ? "choose another id" : "give it up with keel cluster remove"));
    }
    return null;
  }

  /**
   * The root knows no segment, so the copysets stand for the ranges that are placed on them, until
   * the absent disks are lost and the vnodes can say whether any range is offline.
   */
  private static boolean isNeededForAMajority(
      DiskId old, ClusterMap map, Predicate<DiskId> isUp, Predicate<DiskId> isDispensable) {
    return map.replicaSets().values().stream()
            .map(ReplicaSet::disks)
            .anyMatch(replicas -> replicas.contains(old) && lacksMajority(replicas, isUp))
        || map.copysets().containing(old).stream()
            .anyMatch(
                copyset ->
                    lacksMajority(copyset, isUp)
                        && !copyset.stream().allMatch(isUp.or(isDispensable)));
  }

  private static boolean lacksMajority(List<DiskId> replicas, Predicate<DiskId> isUp) {
    return 2 * replicas.stream().filter(isUp).count() <= replicas.size();
  }
}
