package dev.keel.raft.fuzz;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.Term;
import dev.keel.raft.core.RaftNode;
import dev.keel.raft.core.RaftNode.Role;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Sees all that the members do, and throws at a breach of safety.
 *
 * <p>A trial has one history. Where it accepts a loss, each jump of the terms begins another, so a
 * loss without a jump is still a breach.
 */
final class Referee {
  record Place(long history, long index) {
    boolean isBefore(Place other) {
      return history != other.history ? history < other.history : index < other.index;
    }
  }

  private record State(long index, long digest) {}

  private final Set<State> committedStates = new HashSet<>();
  private final Map<Long, Object> leaders = new HashMap<>();
  private final Map<Place, Long> digests = new HashMap<>();
  private final Set<RareCase> reached = EnumSet.noneOf(RareCase.class);
  private final boolean acceptsLoss;
  private Place committed;

  Referee(boolean acceptsLoss) {
    this.acceptsLoss = acceptsLoss;
    this.committed = placeOf(0, 0);
  }

  void leads(RaftNode node) {
    Object first = leaders.putIfAbsent(node.term(), node);
    check(first == null || first.equals(node), "only one process leads a term");
    if (first == null) {
      reachIf(!node.standing().admitted(), RareCase.UNADMITTED_LEADER_ELECTED);
      reachIf(node.configuration().isJoint(), RareCase.LEADER_ELECTED_IN_A_JOINT_CONFIGURATION);
      reachIf(
          node.term() == Term.NONE.afterJump().value(), RareCase.LEADER_ELECTED_WITH_AN_EMPTY_DISK);
    }
  }

  /**
   * A follower's term says nothing of the history, since a leader passes on earlier commits too.
   */
  void applied(RaftNode node, Digest state) {
    if (node.role() == Role.LEADER) {
      commits(node.term(), state);
    }
    check(
        committedStates.contains(new State(state.index(), state.value())),
        "a follower applies only what a leader has committed");
  }

  void commits(long term, Digest state) {
    committedStates.add(new State(state.index(), state.value()));
    Place place = placeOf(term, state.index());
    long first = digests.computeIfAbsent(place, unused -> state.value());
    check(first == state.value(), "all leaders commit the same entries");
    reachIf(
        digests.getOrDefault(placeOf(0, state.index()), first) != first, RareCase.ACCEPTED_LOSS);
    if (committed.isBefore(place)) {
      committed = place;
    }
  }

  Place committed() {
    return committed;
  }

  void read(Place committedBefore, long term, long readIndex) {
    check(!placeOf(term, readIndex).isBefore(committedBefore), "a read sees all earlier commits");
  }

  void reach(RareCase rare) {
    reached.add(rare);
  }

  void reachIf(boolean happened, RareCase rare) {
    if (happened) {
      reach(rare);
    }
  }

  Set<RareCase> reached() {
    return reached;
  }

  private Place placeOf(long term, long index) {
    return new Place(acceptsLoss ? new Term(term).afterJump().value() : 0, index);
  }
}
