package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.List;

/**
 * The replicas of one group, as one of them sees it.
 *
 * @param replicas in the order in which they are preferred as leader
 */
record Roster(VnodeId group, DiskId self, List<DiskId> replicas) {
  Roster {
    // A lone voter would commit with no reply to hold back, and so before its flush.
    check(replicas.size() > 1, "a group has more than one voter");
    check(replicas.stream().distinct().count() == replicas.size(), "a disk has one vote");
    check(replicas.contains(self), "a disk hosts only its own groups");
  }

  DiskId preferred() {
    return replicas.getFirst();
  }

  boolean isPreferred() {
    return self.equals(preferred());
  }

  boolean hasPeer(DiskId disk) {
    return !disk.equals(self) && replicas.contains(disk);
  }

  boolean ranksAbove(DiskId peer) {
    return replicas.indexOf(self) < replicas.indexOf(peer);
  }

  RaftGroupMembersView view() {
    List<RaftEndpoint> voters = replicas.stream().<RaftEndpoint>map(Endpoint::new).toList();
    return Node.MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(0)
        .setMembers(voters)
        .setVotingMembers(voters)
        .build();
  }
}
