package dev.keel.broker.raft;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.Move;
import dev.keel.protocol.cluster.Tenure;
import io.microraft.MembershipChangeMode;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a {@link Move}, one committed entry at a time.
 *
 * <ol>
 *   <li>The move itself is logged. Leaders act on that entry and never on their own maps, so one
 *       with an old map cannot bring back a replica that has deleted its ledger.
 *   <li>The newcomer joins as a learner, and catches up.
 *   <li>It becomes a voter.
 *   <li>The old replica is removed. If that is the leader, it hands over, and its heir does this.
 * </ol>
 *
 * <p>A move that is called off before its last step is undone, by removing the newcomer.
 */
final class Moves {
  private final Node node;
  private final Tenure self;
  private final Followers followers;
  private @Nullable Move ordered;
  private @Nullable Move toLog;

  /** A move that was found to be over, which saves looking at the members in every turn. */
  private @Nullable Move ended;

  Moves(Node node, Tenure self, Followers followers) {
    this.node = node;
    this.self = self;
    this.followers = followers;
  }

  /** Takes up a move, unless it has been already, and says how far it has come. */
  Move.Stage order(Move move) {
    Move aim = node.aim();
    if (move.supersedes(aim) && move.supersedes(ordered)) {
      ordered = move;
      toLog = move;
    }
    return aim != null && aim.epoch() == move.epoch() && !node.isChangingMembers()
        ? stageOf(aim, node.members())
        : Move.Stage.UNDER_WAY;
  }

  /** Whether the next step is to remove this replica, which it cannot do itself. */
  boolean mustStepAside() {
    Move move = underWay();
    return move != null && self.equals(nextToLeave(move, node.members()));
  }

  void advance() {
    if (toLog != null) {
      node.aimAt(toLog);
      toLog = null;
    }
    Move move = underWay();
    if (move == null) {
      return;
    }
    Members members = node.members();
    Tenure leaver = nextToLeave(move, members);
    if (leaver == null) {
      admit(requireNonNull(move.newcomer()), members);
    } else if (!leaver.equals(self)) {
      node.change(leaver, MembershipChangeMode.REMOVE_MEMBER);
    }
  }

  private void admit(Tenure newcomer, Members members) {
    if (!members.learners().contains(newcomer)) {
      // Or the newcomer would apply every commit since the last one, which takes far longer.
      node.takeSnapshot();
      node.change(newcomer, MembershipChangeMode.ADD_LEARNER);
    } else if (hasCaughtUp(newcomer, members.index())) {
      node.change(newcomer, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
    }
  }

  /** A slow disk never quite keeps up with a busy group, but is better than no third replica. */
  private boolean hasCaughtUp(Tenure newcomer, long joinedAt) {
    return (followers.keepsUp(newcomer) && followers.has(newcomer, joinedAt))
        || followers.trails(newcomer, joinedAt);
  }

  /** The logged move, if it has a step left and the last one is committed. */
  private @Nullable Move underWay() {
    Move aim = node.aim();
    if (aim == null || aim.equals(ended) || node.isChangingMembers()) {
      return null;
    }
    if (stageOf(aim, node.members()) != Move.Stage.UNDER_WAY) {
      ended = aim;
      return null;
    }
    return aim;
  }

  private static Move.Stage stageOf(Move move, Members members) {
    if (hasJoined(move, members) && members.on(move.out()).isEmpty()) {
      return Move.Stage.MADE;
    }
    return move.calledOff() && members.on(move.in()).isEmpty()
        ? Move.Stage.UNDONE
        : Move.Stage.UNDER_WAY;
  }

  private static @Nullable Tenure nextToLeave(Move move, Members members) {
    if (move.calledOff()) {
      return move.newcomer();
    }
    return hasJoined(move, members) ? members.on(move.out()).orElseThrow() : null;
  }

  private static boolean hasJoined(Move move, Members members) {
    Tenure newcomer = move.newcomer();
    return newcomer == null || members.voters().contains(newcomer);
  }
}
