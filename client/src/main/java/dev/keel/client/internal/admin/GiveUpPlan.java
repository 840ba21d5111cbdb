package dev.keel.client.internal.admin;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What giving up some brokers' disks puts at risk.
 *
 * @param awaited those of the brokers for which some replica set is waiting
 * @param groups the Raft groups that have a replica on one of them
 * @param groupsWithoutMajority those that would then need a recovery
 */
public record GiveUpPlan(
    List<Broker> brokers,
    List<Broker> awaited,
    List<VnodeId> groups,
    List<VnodeId> groupsWithoutMajority) {
  static GiveUpPlan of(List<Broker> brokers, ClusterView view) {
    List<DiskId> disks = brokers.stream().map(Broker::disk).toList();
    List<VnodeId> groups = new ArrayList<>();
    List<VnodeId> withoutMajority = new ArrayList<>();
    view.map()
        .replicaSets()
        .forEach(
            (group, set) -> {
              if (set.disks().stream().anyMatch(disks::contains)) {
                groups.add(group);
                long empty =
                    set.disks().stream()
                        .filter(disk -> disks.contains(disk) || view.countsAsEmpty(disk))
                        .count();
                if (2 * empty >= set.disks().size()) {
                  withoutMajority.add(group);
                }
              }
            });
    Set<DiskId> awaited = view.awaitedDisks();
    return new GiveUpPlan(
        brokers,
        brokers.stream().filter(broker -> awaited.contains(broker.disk())).toList(),
        groups,
        withoutMajority);
  }
}
