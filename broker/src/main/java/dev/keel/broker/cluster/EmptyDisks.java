package dev.keel.broker.cluster;

import dev.keel.broker.identity.GivenUpDisks;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.EmptyDisk;
import dev.keel.protocol.cluster.MemberState;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Finds the disks for which a replica set need not wait. Silence is never enough, since the silent
 * disk may be the only one that has a write which another has lost.
 */
final class EmptyDisks {
  private EmptyDisks() {}

  static Map<DiskId, EmptyDisk> in(ClusterMap map, MemberList members, GivenUpDisks givenUp) {
    Map<DiskId, EmptyDisk> empty = new LinkedHashMap<>();
    for (ClusterMap.FormerDisk former : map.former()) {
      if (map.broker(former.disk()).isEmpty() && !members.isUp(former.disk())) {
        empty.put(former.disk(), EmptyDisk.REPLACED);
      }
    }
    for (Broker broker : map.roster()) {
      if (!members.isUp(broker.disk()) && hasStandIn(broker, members, givenUp)) {
        empty.put(broker.disk(), EmptyDisk.REPLACED);
      }
    }
    for (DiskId disk : givenUp.all()) {
      empty.put(disk, members.isUp(disk) ? EmptyDisk.BACK_FOR_EXPORT : EmptyDisk.GIVEN_UP);
    }
    return Collections.unmodifiableMap(empty);
  }

  private static boolean hasStandIn(Broker broker, MemberList members, GivenUpDisks givenUp) {
    MemberState self = members.self();
    MemberState namesake =
        broker.id().equals(self.broker().id()) ? self : members.lastAliveAs(broker.id());
    return namesake != null && members.isUp(namesake.disk()) && !givenUp.contains(namesake.disk());
  }
}
