package dev.keel.protocol.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The latest move in one replica's Raft log, which may have reached it before the map did.
 *
 * @param members the voters and learners by that log
 */
public record LoggedMove(VnodeId group, ReplicaMove move, List<ReplicaIncarnation> members) {
  /** The replica set in which this move is under way, given one from before it was ordered. */
  public ReplicaSet appliedTo(ReplicaSet earlier) {
    List<ReplicaIncarnation> before = new ArrayList<>(members);
    before.removeAll(move.addedReplicas());
    for (DiskId out : move.out()) {
      if (before.stream().noneMatch(replica -> replica.disk().equals(out))) {
        before.add(earlier.incarnationOf(out).orElse(ReplicaIncarnation.initial(out)));
      }
    }
    return new ReplicaSet(
        List.copyOf(before),
        move,
        move.epoch(),
        earlier.initialVoters(),
        earlier.recovery(),
        earlier.seeded());
  }
}
