package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Lineup;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.VnodeId;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** What the cluster's map and its gossip say of one group, as one of its replicas sees it. */
final class Roster {
  private final VnodeId group;
  private final Tenure self;
  private final Predicate<DiskId> isFit;
  private Lineup lineup;

  Roster(VnodeId group, Tenure self, Lineup lineup, Predicate<DiskId> isFit) {
    this.group = group;
    this.self = self;
    this.lineup = lineup;
    this.isFit = isFit;
  }

  void update(Lineup next) {
    check(next.hosts().contains(self), "a replica is stopped when its tenure ends");
    lineup = next;
  }

  VnodeId group() {
    return group;
  }

  Tenure self() {
    return self;
  }

  Lineup lineup() {
    return lineup;
  }

  boolean isFit(Tenure replica) {
    return isFit.test(replica.disk());
  }

  boolean isFirstChoice(Tenure replica) {
    return replica.equals(lineup.hosts().getFirst()) && isFit(replica);
  }

  /** Who should lead, best first: the fit in the map's order, and then the others. */
  List<Tenure> succession() {
    return lineup.hosts().stream().sorted(Comparator.comparing(host -> !isFit(host))).toList();
  }

  boolean ranksAbove(Tenure peer) {
    List<Tenure> succession = succession();
    return !succession.contains(peer) || succession.indexOf(self) < succession.indexOf(peer);
  }
}
