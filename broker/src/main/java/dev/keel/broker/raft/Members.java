package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.report.RaftGroupMembers;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who is in a group, by its own log. This, and not the map, decides what a majority is.
 *
 * @param index of the entry that made it so, or zero for the founders
 */
record Members(long index, List<Tenure> voters, List<Tenure> learners) {
  Members {
    // A lone voter would commit with no reply to hold back, and so before its flush.
    check(voters.size() > 1, "a group has more than one voter");
    check(
        Stream.concat(voters.stream(), learners.stream()).map(Tenure::disk).distinct().count()
            == voters.size() + learners.size(),
        "a disk is in a group once");
  }

  static Members founding(List<DiskId> founders) {
    return new Members(0, founders.stream().map(Tenure::founding).toList(), List.of());
  }

  static Members of(RaftGroupMembers members) {
    return of(members.getLogIndex(), members.getMembers(), members.getVotingMembers());
  }

  static Members of(RaftGroupMembersView view) {
    return of(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
  }

  static Members of(long index, Collection<RaftEndpoint> all, Collection<RaftEndpoint> voting) {
    return new Members(
        index,
        voting.stream().map(Endpoint::tenureOf).toList(),
        all.stream().filter(each -> !voting.contains(each)).map(Endpoint::tenureOf).toList());
  }

  Stream<Tenure> all() {
    return Stream.concat(voters.stream(), learners.stream());
  }

  Optional<Tenure> on(@Nullable DiskId disk) {
    return all().filter(member -> member.disk().equals(disk)).findFirst();
  }

  RaftGroupMembersView view() {
    return Node.MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(all().<RaftEndpoint>map(Endpoint::new).toList())
        .setVotingMembers(voters.stream().<RaftEndpoint>map(Endpoint::new).toList())
        .build();
  }
}
