package dev.keel.broker.raft.leader;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.raft.log.RaftConfiguration;
import dev.keel.broker.raft.node.FollowerProgressTracker;
import dev.keel.broker.raft.node.MicroRaftNode;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaMove;
import io.microraft.MembershipChangeMode;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a {@link ReplicaMove} as single-server membership changes, one committed entry at a
 * time.
 *
 * <ol>
 *   <li>The move itself is logged. Leaders act on that entry and never on their own maps, so one
 *       with an old map cannot bring back a replica that has deleted its Raft log.
 *   <li>The newcomer joins as a learner, and catches up.
 *   <li>It becomes a voter.
 *   <li>The old replica is removed. If that is the leader, it transfers leadership, and the next
 *       leader does this.
 * </ol>
 *
 * <p>A move that is called off before its last step is undone, by removing the newcomer.
 */
final class RaftReconfiguration {
  private final MicroRaftNode node;
  private final ReplicaIncarnation self;
  private final FollowerProgressTracker followers;
  private @Nullable ReplicaMove requested;
  private @Nullable ReplicaMove toLog;

  /** A move that was found to be over, which saves looking at the members in every turn. */
  private @Nullable ReplicaMove ended;

  RaftReconfiguration(
      MicroRaftNode node, ReplicaIncarnation self, FollowerProgressTracker followers) {
    this.node = node;
    this.self = self;
    this.followers = followers;
  }

  /** Takes up a move, unless it has been already, and says how far it has come. */
  ReplicaMove.Stage request(ReplicaMove move) {
    ReplicaMove committed = node.committedMove();
    if (move.supersedes(committed) && move.supersedes(requested)) {
      requested = move;
      toLog = move;
    }
    return committed != null && committed.epoch() == move.epoch() && !node.isChangingMembers()
        ? stageOf(committed, node.configuration())
        : ReplicaMove.Stage.UNDER_WAY;
  }

  /** Whether the next step is to remove this replica, which it cannot do itself. */
  boolean mustTransferLeadership() {
    ReplicaMove move = moveInProgress();
    return move != null && self.equals(nextToLeave(move, node.configuration()));
  }

  void advance() {
    if (toLog != null) {
      node.replicateMove(toLog);
      toLog = null;
    }
    ReplicaMove move = moveInProgress();
    if (move == null) {
      return;
    }
    RaftConfiguration configuration = node.configuration();
    ReplicaIncarnation leaver = nextToLeave(move, configuration);
    if (leaver == null) {
      addOrPromote(requireNonNull(move.addedReplica()), configuration);
    } else if (!leaver.equals(self)) {
      node.changeMembership(leaver, MembershipChangeMode.REMOVE_MEMBER);
    }
  }

  private void addOrPromote(ReplicaIncarnation newcomer, RaftConfiguration configuration) {
    if (!configuration.learners().contains(newcomer)) {
      // Or the newcomer would apply every commit since the last one, which takes far longer.
      node.takeSnapshot();
      node.changeMembership(newcomer, MembershipChangeMode.ADD_LEARNER);
    } else if (hasCaughtUp(newcomer, configuration.index())) {
      node.changeMembership(newcomer, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
    }
  }

  /** A slow disk never quite keeps up with a busy group, but is better than no third replica. */
  private boolean hasCaughtUp(ReplicaIncarnation newcomer, long joinedAt) {
    return (followers.isCaughtUp(newcomer) && followers.hasReplicated(newcomer, joinedAt))
        || followers.hasBoundedLag(newcomer, joinedAt);
  }

  /** The logged move, if it has a step left and the last one is committed. */
  private @Nullable ReplicaMove moveInProgress() {
    ReplicaMove committed = node.committedMove();
    if (committed == null || committed.equals(ended) || node.isChangingMembers()) {
      return null;
    }
    if (stageOf(committed, node.configuration()) != ReplicaMove.Stage.UNDER_WAY) {
      ended = committed;
      return null;
    }
    return committed;
  }

  private static ReplicaMove.Stage stageOf(ReplicaMove move, RaftConfiguration configuration) {
    if (hasJoined(move, configuration) && configuration.on(move.out()).isEmpty()) {
      return ReplicaMove.Stage.MADE;
    }
    return move.cancelled() && configuration.on(move.in()).isEmpty()
        ? ReplicaMove.Stage.UNDONE
        : ReplicaMove.Stage.UNDER_WAY;
  }

  private static @Nullable ReplicaIncarnation nextToLeave(
      ReplicaMove move, RaftConfiguration configuration) {
    if (move.cancelled()) {
      return move.addedReplica();
    }
    return hasJoined(move, configuration) ? configuration.on(move.out()).orElseThrow() : null;
  }

  private static boolean hasJoined(ReplicaMove move, RaftConfiguration configuration) {
    ReplicaIncarnation newcomer = move.addedReplica();
    return newcomer == null || configuration.voters().contains(newcomer);
  }
}
