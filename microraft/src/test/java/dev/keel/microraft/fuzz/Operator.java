package dev.keel.microraft.fuzz;

import io.microraft.MembershipChangeMode;
import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.report.RaftGroupMembers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Asks of a leader all that the library lets anyone ask. Any of it may fail, and nobody waits. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Operator {
  private static final int FEWEST_VOTERS = 2;
  private static final int MOST_VOTERS = 5;
  private static final int MOST_LEARNERS = 2;

  private final Group group;
  private long writes;
  private long answeredWrites;
  private long answeredReads;

  Operator(Group group) {
    this.group = group;
  }

  /** How many requests of each kind have succeeded. */
  Progress progress() {
    return new Progress(answeredWrites, answeredReads);
  }

  record Progress(long writes, long reads) {
    boolean isAfter(Progress other) {
      return writes > other.writes && reads > other.reads;
    }
  }

  void write(RaftNode leader) {
    leader
        .replicate(++writes)
        .thenAccept(
            done -> {
              answeredWrites++;
              group.referee.acknowledged(done.getCommitIndex());
            });
  }

  void read(RaftNode leader) {
    long acknowledged = group.referee.acknowledgedIndex();
    leader
        .<Long>query(Digest.READ, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
        .thenAccept(
            done -> {
              answeredReads++;
              group.referee.read(acknowledged, done.getResult());
            });
  }

  void snapshot(RaftNode node) {
    node.takeSnapshot();
  }

  void transferLeadership(RaftNode leader) {
    leader.transferLeadership(group.pick(leader.getCommittedMembers().getVotingMembers()));
  }

  void changeMembership(RaftNode leader) {
    RaftGroupMembers now = leader.getCommittedMembers();
    int voters = now.getVotingMembers().size();
    List<RaftEndpoint> learners = new ArrayList<>(now.getMembers());
    learners.removeAll(now.getVotingMembers());
    if (group.random.nextInt(FEWEST_VOTERS, MOST_VOTERS) < voters) {
      leader.changeMembership(
          group.pick(now.getMembers()), MembershipChangeMode.REMOVE_MEMBER, now.getLogIndex());
    } else if (learners.size() < MOST_LEARNERS && group.random.nextInt(4) == 0) {
      leader.changeMembership(group.recruit(), MembershipChangeMode.ADD_LEARNER, now.getLogIndex());
    } else {
      RaftEndpoint voter = learners.isEmpty() ? group.recruit() : group.pick(learners);
      leader.changeMembership(
          voter, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER, now.getLogIndex());
    }
  }
}
