package dev.keel.broker.raft.context;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * One replica's view of its group: the replica set from the cluster map, and the order of
 * preference for leaders.
 */
public final class ReplicaSetView {
  private final VnodeId group;
  private final ReplicaIncarnation self;
  private final Predicate<DiskId> isFit;
  private ReplicaSet replicaSet;

  public ReplicaSetView(
      VnodeId group, ReplicaIncarnation self, ReplicaSet replicaSet, Predicate<DiskId> isFit) {
    this.group = group;
    this.self = self;
    this.replicaSet = replicaSet;
    this.isFit = isFit;
  }

  public void update(ReplicaSet next) {
    check(next.hosts().contains(self), "a replica is stopped when its incarnation ends");
    replicaSet = next;
  }

  public VnodeId group() {
    return group;
  }

  public ReplicaIncarnation self() {
    return self;
  }

  public ReplicaSet replicaSet() {
    return replicaSet;
  }

  public boolean isFit(ReplicaIncarnation replica) {
    return isFit.test(replica.disk());
  }

  public boolean isPreferredLeader(ReplicaIncarnation replica) {
    return replica.equals(replicaSet.hosts().getFirst()) && isFit(replica);
  }

  /**
   * The replicas in order of preference as leader: the fit ones in the map's order, and then the
   * others.
   */
  public List<ReplicaIncarnation> leaderPreference() {
    return replicaSet.hosts().stream().sorted(Comparator.comparing(host -> !isFit(host))).toList();
  }

  public boolean ranksAbove(ReplicaIncarnation peer) {
    List<ReplicaIncarnation> preference = leaderPreference();
    return !preference.contains(peer) || preference.indexOf(self) < preference.indexOf(peer);
  }
}
