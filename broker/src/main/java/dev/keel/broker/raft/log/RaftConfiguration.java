package dev.keel.broker.raft.log;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.report.RaftGroupMembers;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's voters and learners, according to its own log. This, and not the cluster map, decides
 * what a majority is.
 *
 * @param index of the entry that set it, or zero for the initial voters
 */
public record RaftConfiguration(
    long index, List<ReplicaIncarnation> voters, List<ReplicaIncarnation> learners) {
  public RaftConfiguration {
    // A lone voter would commit with no reply to hold back, and so before its flush.
    check(voters.size() > 1, "a group has more than one voter");
    check(
        Stream.concat(voters.stream(), learners.stream())
                .map(ReplicaIncarnation::disk)
                .distinct()
                .count()
            == voters.size() + learners.size(),
        "a disk is in a group once");
  }

  static RaftConfiguration initial(List<DiskId> initialVoters) {
    return new RaftConfiguration(
        0, initialVoters.stream().map(ReplicaIncarnation::initial).toList(), List.of());
  }

  public static RaftConfiguration of(RaftGroupMembers members) {
    return of(members.getLogIndex(), members.getMembers(), members.getVotingMembers());
  }

  public static RaftConfiguration of(RaftGroupMembersView view) {
    return of(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
  }

  static RaftConfiguration of(
      long index, Collection<RaftEndpoint> all, Collection<RaftEndpoint> voting) {
    return new RaftConfiguration(
        index,
        voting.stream().map(ReplicaEndpoint::incarnationOf).toList(),
        all.stream()
            .filter(each -> !voting.contains(each))
            .map(ReplicaEndpoint::incarnationOf)
            .toList());
  }

  Stream<ReplicaIncarnation> all() {
    return Stream.concat(voters.stream(), learners.stream());
  }

  public Optional<ReplicaIncarnation> on(@Nullable DiskId disk) {
    return all().filter(member -> member.disk().equals(disk)).findFirst();
  }

  public RaftGroupMembersView view() {
    return MicroRaftModels.FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(all().<RaftEndpoint>map(ReplicaEndpoint::new).toList())
        .setVotingMembers(voters.stream().<RaftEndpoint>map(ReplicaEndpoint::new).toList())
        .build();
  }
}
