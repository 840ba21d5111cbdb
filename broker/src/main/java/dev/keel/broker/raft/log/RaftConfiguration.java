package dev.keel.broker.raft.log;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import io.microraft.RaftEndpoint;
import io.microraft.VoterChange;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's voters and learners, according to its own log. This, and not the cluster map, decides
 * what a quorum is.
 *
 * <p>While any voter is joining or leaving, the configuration is <em>joint</em>: a quorum is a
 * majority of the old voters and a majority of the new.
 *
 * @param index of the entry that set it, or zero for the initial voters
 * @param joining the voters that are not among the old ones
 * @param leaving the voters that are not among the new ones
 */
public record RaftConfiguration(
    long index,
    List<ReplicaIncarnation> voters,
    List<ReplicaIncarnation> learners,
    List<ReplicaIncarnation> joining,
    List<ReplicaIncarnation> leaving) {
  public RaftConfiguration {
    // A lone voter would commit with no reply to hold back, and so before its flush.
    check(
        voters.size() - Math.max(joining.size(), leaving.size()) > 1,
        "a group has more than one voter");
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
        0,
        initialVoters.stream().map(ReplicaIncarnation::initial).toList(),
        List.of(),
        List.of(),
        List.of());
  }

  public static RaftConfiguration of(RaftGroupMembersState members) {
    return of(
        members.getLogIndex(),
        members.getMembers(),
        members.getVotingMembers(),
        members.getVoterChange());
  }

  public static RaftConfiguration of(RaftGroupMembersView view) {
    return of(
        view.getLogIndex(), view.getMembers(), view.getVotingMembers(), view.getVoterChange());
  }

  static RaftConfiguration of(
      long index,
      Collection<RaftEndpoint> all,
      Collection<RaftEndpoint> voting,
      VoterChange change) {
    return new RaftConfiguration(
        index,
        incarnations(voting),
        incarnations(all.stream().filter(each -> !voting.contains(each)).toList()),
        incarnations(change.joining()),
        incarnations(change.leaving()));
  }

  public boolean isJoint() {
    return !joining.isEmpty() || !leaving.isEmpty();
  }

  /** The joint configuration in which these learners join and these voters leave. */
  public RaftConfiguration joint(List<ReplicaIncarnation> in, List<ReplicaIncarnation> out) {
    return new RaftConfiguration(
        index,
        Stream.concat(voters.stream(), in.stream()).toList(),
        learners.stream().filter(learner -> !in.contains(learner)).toList(),
        in,
        out);
  }

  public boolean isQuorum(Predicate<ReplicaIncarnation> present) {
    return isMajorityWithout(joining, present) && isMajorityWithout(leaving, present);
  }

  private boolean isMajorityWithout(
      List<ReplicaIncarnation> excluded, Predicate<ReplicaIncarnation> present) {
    long count = voters.stream().filter(voter -> !excluded.contains(voter)).filter(present).count();
    return 2 * count > voters.size() - excluded.size();
  }

  public VoterChange voterChange() {
    return new VoterChange(endpoints(joining), endpoints(leaving));
  }

  public Stream<ReplicaIncarnation> all() {
    return Stream.concat(voters.stream(), learners.stream());
  }

  public Optional<ReplicaIncarnation> on(@Nullable DiskId disk) {
    return all().filter(member -> member.disk().equals(disk)).findFirst();
  }

  public RaftGroupMembersView view() {
    return MicroRaftModels.FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(endpoints(all().toList()))
        .setVotingMembers(endpoints(voters))
        .setVoterChange(voterChange())
        .build();
  }

  private static List<ReplicaIncarnation> incarnations(Collection<RaftEndpoint> endpoints) {
    return endpoints.stream().map(ReplicaEndpoint::incarnationOf).toList();
  }

  private static List<RaftEndpoint> endpoints(List<ReplicaIncarnation> incarnations) {
    return incarnations.stream().<RaftEndpoint>map(ReplicaEndpoint::new).toList();
  }
}
