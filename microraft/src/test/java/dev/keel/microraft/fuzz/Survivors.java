package dev.keel.microraft.fuzz;

import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The members that run while one is down, and what Raft's own rules allow to be asked of them. */
final class Survivors {
  private static final Comparator<RaftNode> BY_LOG =
      Comparator.comparing(
          node -> stateOf(node).log().lastLogOrSnapshotEntry(),
          Comparator.comparingInt(BaseLogEntry::getTerm).thenComparingLong(BaseLogEntry::getIndex));

  private final List<RaftNode> nodes;

  Survivors(Group group) {
    nodes = group.members().stream().flatMap(member -> member.node().stream()).toList();
  }

  /** Only if nobody could be elected, and then only because a group of two needs both. */
  boolean mustWait() {
    return nodes.stream().noneMatch(this::couldWin)
        && nodes.stream().anyMatch(this::needsEveryVoter);
  }

  private boolean couldWin(RaftNode node) {
    long votes = runningVotersOf(node).filter(voter -> BY_LOG.compare(voter, node) <= 0).count();
    return !isLearner(node) && votes > votersOf(node).size() / 2;
  }

  private boolean needsEveryVoter(RaftNode node) {
    return votersOf(node).size() == 2 && runningVotersOf(node).count() < 2;
  }

  private Stream<RaftNode> runningVotersOf(RaftNode node) {
    return nodes.stream().filter(other -> votersOf(node).contains(other.getLocalEndpoint()));
  }

  private static boolean isLearner(RaftNode node) {
    return stateOf(node).role() == RaftRole.LEARNER;
  }

  private static RaftState stateOf(RaftNode node) {
    return ((RaftNodeImpl) node).state();
  }

  private static Collection<RaftEndpoint> votersOf(RaftNode node) {
    return node.getEffectiveMembers().getVotingMembers();
  }
}
