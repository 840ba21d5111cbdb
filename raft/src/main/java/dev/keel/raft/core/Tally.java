package dev.keel.raft.core;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.raft.core.RaftQuorum.Weight;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The replicas that support this one in a pre-vote or a vote, beginning with itself. */
final class Tally {
  enum Outcome {
    OPEN,
    WON,
    /** It is a quorum only because a disk counts as empty, so writes may have been lost. */
    WON_WITH_EMPTY_DISK
  }

  private final ReplicaState replica;
  private final Map<ReplicaIncarnation, Standing> supporters = new HashMap<>();

  Tally(ReplicaState replica) {
    this.replica = replica;
    supporters.put(replica.self, replica.standing());
  }

  void add(ReplicaIncarnation supporter, Standing standing) {
    supporters.put(supporter, standing);
  }

  Outcome outcome() {
    RaftConfiguration configuration = replica.log.configuration();
    if (RaftQuorum.isMet(configuration, voter -> weightOf(voter, false))) {
      return Outcome.WON;
    }
    return RaftQuorum.isMet(configuration, voter -> weightOf(voter, true))
        ? Outcome.WON_WITH_EMPTY_DISK
        : Outcome.OPEN;
  }

  /** The silent voters, if the supporters are a majority and yet no quorum. Otherwise none. */
  List<ReplicaIncarnation> awaited() {
    boolean isMajority =
        RaftQuorum.isMet(
            replica.log.configuration(),
            voter -> supporters.containsKey(voter) ? Weight.ADMITTED : Weight.SILENT);
    return isMajority && outcome() == Outcome.OPEN
        ? replica.otherVoters().stream()
            .filter(voter -> weightOf(voter, true) == Weight.SILENT)
            .toList()
        : List.of();
  }

  private Weight weightOf(ReplicaIncarnation voter, boolean mayBeEmpty) {
    Standing standing = supporters.get(voter);
    if (standing != null) {
      return RaftQuorum.weigh(replica.log.configuration(), voter, standing);
    }
    return mayBeEmpty && replica.peers.countsAsEmpty(voter) ? Weight.EMPTY : Weight.SILENT;
  }
}
