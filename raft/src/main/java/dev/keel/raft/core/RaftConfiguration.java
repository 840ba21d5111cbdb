package dev.keel.raft.core;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's voters and learners, according to its own log. This, and not the cluster map, decides
 * what a {@link RaftQuorum} is. A replica uses the latest one in its log, committed or not.
 *
 * <p>While any voter is joining or leaving, the configuration is <em>joint</em>: a decision needs a
 * quorum of the old voters and a quorum of the new.
 *
 * @param index of the entry that set it, or zero for the initial voters
 * @param joining the voters that are not among the old ones
 * @param leaving the voters that are not among the new ones
 * @param admissions a member that has none is named in {@link Tenure#FIRST}
 */
public record RaftConfiguration(
    long index,
    List<ReplicaIncarnation> voters,
    List<ReplicaIncarnation> learners,
    List<ReplicaIncarnation> joining,
    List<ReplicaIncarnation> leaving,
    List<Admission> admissions) {
  /** That of a replica which may vote, but cannot stand until a leader has sent it a log. */
  public static final RaftConfiguration UNKNOWN = of(List.of(), List.of());

  public RaftConfiguration {
    check(
        voters.isEmpty() || voters.size() - Math.max(joining.size(), leaving.size()) > 1,
        "a group has more than one voter");
    check(
        Stream.concat(voters.stream(), learners.stream())
                .map(ReplicaIncarnation::disk)
                .distinct()
                .count()
            == voters.size() + learners.size(),
        "a disk is in a group once");
  }

  /** The configuration with which a log begins. Admissions of other disks are left out. */
  public static RaftConfiguration of(List<ReplicaIncarnation> voters, List<Admission> admissions) {
    return plain(voters, List.of(), admissions);
  }

  public boolean isJoint() {
    return !joining.isEmpty() || !leaving.isEmpty();
  }

  public RaftConfiguration withLearner(ReplicaIncarnation learner) {
    check(!isJoint(), "learners change outside a joint configuration");
    return plain(voters, concat(learners, List.of(learner)), admissions);
  }

  public RaftConfiguration withoutLearner(ReplicaIncarnation learner) {
    check(!isJoint(), "learners change outside a joint configuration");
    return plain(voters, without(learners, List.of(learner)), admissions);
  }

  /** The joint configuration in which these learners join and these voters leave. */
  public RaftConfiguration joint(List<ReplicaIncarnation> in, List<ReplicaIncarnation> out) {
    check(
        !isJoint() && learners.containsAll(in) && voters.containsAll(out),
        "learners join, and voters leave");
    return new RaftConfiguration(0, concat(voters, in), without(learners, in), in, out, admissions);
  }

  /** Leaves a joint configuration for its new voters. */
  public RaftConfiguration finished() {
    return plain(without(voters, leaving), learners, admissions);
  }

  /** Leaves a joint configuration for its old voters. */
  public RaftConfiguration undone() {
    return plain(without(voters, joining), learners, admissions);
  }

  public Stream<ReplicaIncarnation> all() {
    return Stream.concat(voters.stream(), learners.stream());
  }

  public Optional<ReplicaIncarnation> on(@Nullable DiskId disk) {
    return all().filter(member -> member.disk().equals(disk)).findFirst();
  }

  /** The tenure that this configuration names for a replica, and not for another on its disk. */
  public Tenure tenureOf(ReplicaIncarnation replica) {
    for (Admission admission : admissions) {
      if (admission.disk().equals(replica.disk())
          && (voters.contains(replica) || learners.contains(replica))) {
        return admission.tenure();
      }
    }
    return Tenure.FIRST;
  }

  RaftConfiguration admitting(ReplicaIncarnation member, Tenure tenure) {
    check(tenure.isAfter(tenureOf(member)), "a log never goes back to an earlier tenure");
    List<Admission> others =
        admissions.stream().filter(each -> !each.disk().equals(member.disk())).toList();
    return new RaftConfiguration(
        0,
        voters,
        learners,
        joining,
        leaving,
        concat(others, List.of(new Admission(member.disk(), tenure))));
  }

  RaftConfiguration at(long entryIndex) {
    return new RaftConfiguration(entryIndex, voters, learners, joining, leaving, admissions);
  }

  /** Whether the two share a set of voters, so that each quorum of one meets each of the other. */
  boolean mayPrecede(RaftConfiguration next) {
    return isJoint()
        ? !next.isJoint()
            && (next.voters.equals(finished().voters) || next.voters.equals(undone().voters))
        : next.undone().voters.equals(voters);
  }

  private static RaftConfiguration plain(
      List<ReplicaIncarnation> voters,
      List<ReplicaIncarnation> learners,
      List<Admission> admissions) {
    List<DiskId> disks = concat(voters, learners).stream().map(ReplicaIncarnation::disk).toList();
    return new RaftConfiguration(
        0,
        voters,
        learners,
        List.of(),
        List.of(),
        admissions.stream().filter(each -> disks.contains(each.disk())).toList());
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static <T> List<T> without(List<T> all, List<T> excluded) {
    return all.stream().filter(each -> !excluded.contains(each)).toList();
  }
}
