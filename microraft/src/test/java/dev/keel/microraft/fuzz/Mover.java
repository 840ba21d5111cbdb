package dev.keel.microraft.fuzz;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.VoterChange;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.task.VoterChangeTask;
import io.microraft.impl.task.VoterChangeTask.Step;
import io.microraft.impl.util.OrderedFuture;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Changes members as Keel does: through joint configurations, between sets of three or five voters
 * of which no zone has a majority. It waits for nobody to catch up or answer. A member whose
 * removal is committed is gone for good.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Mover {
  private static final int MOST_LEARNERS = 2;
  private static final int TRIES = 10;

  private final Group group;

  Mover(Group group) {
    this.group = group;
  }

  void takeStep(RaftNode node) {
    RaftNodeImpl leader = (RaftNodeImpl) node;
    RaftGroupMembersState now = leader.getCommittedMembers();
    List<RaftEndpoint> learners = new ArrayList<>(now.getMembers());
    learners.removeAll(now.getVotingMembers());
    if (!now.getVoterChange().isEmpty()) {
      leaveJoint(leader, now.getVoterChange());
    } else if (learners.size() <= group.random.nextInt(MOST_LEARNERS)) {
      leader.changeMembership(group.recruit(), MembershipChangeMode.ADD_LEARNER, now.getLogIndex());
    } else if (group.random.nextInt(8) == 0) {
      RaftEndpoint learner = group.pick(learners);
      destroyAfter(
          leader.changeMembership(learner, MembershipChangeMode.REMOVE_MEMBER, now.getLogIndex()),
          List.of(learner));
    } else {
      enterJoint(leader, now, learners);
    }
  }

  private void enterJoint(
      RaftNodeImpl leader, RaftGroupMembersState now, List<RaftEndpoint> learners) {
    for (int tried = 0; tried < TRIES; tried++) {
      VoterChange change = new VoterChange(upToTwo(learners), upToTwo(now.getVotingMembers()));
      List<RaftEndpoint> voters = new ArrayList<>(now.getVotingMembers());
      voters.addAll(change.joining());
      voters.removeAll(change.leaving());
      if (!change.isEmpty() && outlivesAnyZone(voters)) {
        // The leader may have moved on by the time that its thread gets to this.
        leader
            .getExecutor()
            .execute(
                () -> {
                  if (leader.getEffectiveMembers().equals(now)) {
                    new VoterChangeTask(leader, change, Step.BEGIN, new OrderedFuture<>()).run();
                  }
                });
        return;
      }
    }
  }

  private void leaveJoint(RaftNodeImpl leader, VoterChange change) {
    boolean undo = group.random.nextInt(4) == 0;
    destroyAfter(
        leader.changeVoters(change, undo ? Step.UNDO : Step.FINISH),
        undo ? change.joining() : change.leaving());
  }

  private void destroyAfter(CompletableFuture<?> removal, List<RaftEndpoint> removed) {
    removal.thenRun(() -> removed.forEach(member -> group.member(member).destroy()));
  }

  private List<RaftEndpoint> upToTwo(Collection<RaftEndpoint> choices) {
    List<RaftEndpoint> shuffled = new ArrayList<>(choices);
    Collections.shuffle(shuffled, group.random);
    return shuffled.stream().limit(group.random.nextInt(3)).toList();
  }

  private static boolean outlivesAnyZone(List<RaftEndpoint> voters) {
    return (voters.size() == 3 || voters.size() == 5)
        && voters.stream()
            .collect(Collectors.groupingBy(voter -> ((Name) voter).zone(), Collectors.counting()))
            .values()
            .stream()
            .allMatch(inZone -> 2 * inZone < voters.size());
  }
}
