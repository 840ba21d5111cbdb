package dev.keel.broker.raft.leader;

import dev.keel.broker.raft.log.RaftConfiguration;
import dev.keel.broker.raft.node.FollowerProgressTracker;
import dev.keel.broker.raft.node.MicroRaftNode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaMove;
import io.microraft.MembershipChangeMode;
import io.microraft.impl.task.VoterChangeTask.Step;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a {@link ReplicaMove}, one committed entry at a time.
 *
 * <ol>
 *   <li>The move itself is logged. Leaders act on that entry and never on their own maps, so one
 *       with an old map cannot bring back a replica that has deleted its Raft log.
 *   <li>The newcomers join as learners, and catch up.
 *   <li>The group enters the joint configuration of its old and new voters. It outlives any failure
 *       that the old and the new would each outlive.
 *   <li>It leaves that for the new voters. A leader that is not among them transfers leadership,
 *       and the next leader does this.
 * </ol>
 *
 * <p>A move that is called off before its last step is undone, by removing the newcomers.
 *
 * <p>A configuration counts as soon as it is logged, and one without a quorum can never be taken
 * back. So the voters change only if a quorum of the joint configuration has just answered.
 */
final class RaftReconfiguration {
  /** Longer than a chunk of a snapshot takes over any link that is still of use. */
  private static final long OUT_OF_REACH_MILLIS = 60_000;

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
    if (!cancelMoveUpTo(move.epoch() - 1)) {
      takeUp(move);
    }
    return committed != null && committed.epoch() == move.epoch() && !node.isChangingMembers()
        ? stageOf(committed, node.configuration())
        : ReplicaMove.Stage.UNDER_WAY;
  }

  /**
   * Calls off the move in progress, unless it is later than that epoch, and says whether there is
   * such a move. The root goes beyond a move that has not ended only if a rollback has taken it
   * back.
   */
  boolean cancelMoveUpTo(long epoch) {
    ReplicaMove move = moveInProgress();
    if (move == null || move.epoch() > epoch) {
      return false;
    }
    takeUp(move.cancel());
    return true;
  }

  private void takeUp(ReplicaMove move) {
    if (move.supersedes(node.committedMove()) && move.supersedes(requested)) {
      requested = move;
      toLog = move;
    }
  }

  List<ReplicaIncarnation> votersAsOf(long mapEpoch) {
    ReplicaMove last = node.committedMove();
    return node.isChangingMembers()
            || node.configuration().isJoint()
            || (last != null && last.epoch() > mapEpoch)
        ? List.of()
        : node.configuration().voters();
  }

  List<DiskId> newcomersOutOfReach() {
    RaftConfiguration configuration = node.configuration();
    return Stream.concat(configuration.learners().stream(), configuration.joining().stream())
        .filter(newcomer -> !newcomer.equals(self))
        .filter(newcomer -> !followers.wasHeardWithin(newcomer, OUT_OF_REACH_MILLIS))
        .map(ReplicaIncarnation::disk)
        .toList();
  }

  /** The voters that the next step removes. A leader among them must transfer leadership first. */
  List<ReplicaIncarnation> nextToLeave() {
    ReplicaMove move = moveInProgress();
    if (move == null) {
      return List.of();
    }
    return move.cancelled() ? node.configuration().joining() : node.configuration().leaving();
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
    if (configuration.isJoint()) {
      leaveJoint(move, configuration);
    } else if (move.cancelled()) {
      node.changeMembership(
          newcomersOf(move, configuration).getFirst(), MembershipChangeMode.REMOVE_MEMBER);
    } else if (!predecessorsOf(move, configuration).isEmpty()) {
      RaftConfiguration joint = configuration.joint(List.of(), predecessorsOf(move, configuration));
      if (joint.isQuorum(this::hasJustAnswered)) {
        node.changeVoters(joint, Step.BEGIN);
      }
    } else {
      move.addedReplicas().stream()
          .filter(newcomer -> !configuration.learners().contains(newcomer))
          .findFirst()
          .ifPresentOrElse(this::addLearner, () -> enterJoint(move, configuration));
    }
  }

  private void addLearner(ReplicaIncarnation newcomer) {
    // Or the newcomer would apply every commit since the last one, which takes far longer.
    node.takeSnapshot();
    node.changeMembership(newcomer, MembershipChangeMode.ADD_LEARNER);
  }

  private void enterJoint(ReplicaMove move, RaftConfiguration configuration) {
    RaftConfiguration joint =
        configuration.joint(move.addedReplicas(), membersOn(move.out(), configuration));
    if (joint.joining().stream().allMatch(newcomer -> hasCaughtUp(newcomer, configuration.index()))
        && joint.isQuorum(this::hasJustAnswered)) {
      node.changeVoters(joint, Step.BEGIN);
    }
  }

  /** No voter is given up for a newcomer that has gone silent. The root will call that move off. */
  private void leaveJoint(ReplicaMove move, RaftConfiguration joint) {
    if (!nextToLeave().contains(self)
        && joint.isQuorum(this::hasJustAnswered)
        && (move.cancelled() || joint.joining().stream().allMatch(this::hasJustAnswered))) {
      node.changeVoters(joint, move.cancelled() ? Step.UNDO : Step.FINISH);
    }
  }

  private boolean hasJustAnswered(ReplicaIncarnation voter) {
    return voter.equals(self) || followers.hasJustAnswered(voter);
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
    if (configuration.isJoint()) {
      return ReplicaMove.Stage.UNDER_WAY;
    }
    if (configuration.voters().containsAll(move.addedReplicas())
        && membersOn(move.out(), configuration).isEmpty()) {
      return ReplicaMove.Stage.MADE;
    }
    return move.cancelled() && newcomersOf(move, configuration).isEmpty()
        ? ReplicaMove.Stage.UNDONE
        : ReplicaMove.Stage.UNDER_WAY;
  }

  private static List<ReplicaIncarnation> newcomersOf(
      ReplicaMove move, RaftConfiguration configuration) {
    return configuration.all().filter(move.addedReplicas()::contains).toList();
  }

  /** Voters on the newcomers' disks, left by a move that a rollback took back. They go first. */
  private static List<ReplicaIncarnation> predecessorsOf(
      ReplicaMove move, RaftConfiguration configuration) {
    return configuration.voters().stream()
        .filter(voter -> move.in().contains(voter.disk()) && !move.addedReplicas().contains(voter))
        .toList();
  }

  private static List<ReplicaIncarnation> membersOn(
      List<DiskId> disks, RaftConfiguration configuration) {
    return disks.stream().map(configuration::on).flatMap(Optional::stream).toList();
  }
}
