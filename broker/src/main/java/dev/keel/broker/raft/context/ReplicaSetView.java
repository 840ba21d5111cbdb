package dev.keel.broker.raft.context;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.api.DiskFacts;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.PeerFacts;
import java.util.Comparator;
import java.util.List;

/**
 * One replica's view of its group: the replica set from the cluster map, and the order of
 * preference for leaders.
 */
public final class ReplicaSetView implements PeerFacts {
  private final VnodeId group;
  private final ReplicaIncarnation self;
  private final DiskFacts disks;
  private ReplicaSet replicaSet;

  public ReplicaSetView(
      VnodeId group, ReplicaIncarnation self, ReplicaSet replicaSet, DiskFacts disks) {
    this.group = group;
    this.self = self;
    this.replicaSet = replicaSet;
    this.disks = disks;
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
    return disks.isFit(replica.disk());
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

  /** Only while the map still names it, or an old log could revive a configuration that is over. */
  @Override
  public boolean countsAsEmpty(ReplicaIncarnation peer) {
    return disks.countsAsEmpty(peer.disk()) && !replicaSet.hasEnded(peer);
  }

  @Override
  public boolean ranksAbove(ReplicaIncarnation peer) {
    List<ReplicaIncarnation> preference = leaderPreference();
    return !preference.contains(peer) || preference.indexOf(self) < preference.indexOf(peer);
  }
}
