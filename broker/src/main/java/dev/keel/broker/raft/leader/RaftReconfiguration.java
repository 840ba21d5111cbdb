package dev.keel.broker.raft.leader;

import dev.keel.broker.raft.node.FollowerProgressTracker;
import dev.keel.broker.raft.node.RaftDriver;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftNode;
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
 *   <li>The newcomers join as learners, are admitted, and catch up.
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

  private final RaftDriver<?> driver;
  private final RaftNode node;
  private final ReplicaIncarnation self;
  private final FollowerProgressTracker followers;
  private @Nullable ReplicaMove requested;
  private @Nullable ReplicaMove toLog;

  /** A move that was found to be over, which saves looking at the members in every turn. */
  private @Nullable ReplicaMove ended;

  RaftReconfiguration(
      RaftDriver<?> driver, ReplicaIncarnation self, FollowerProgressTracker followers) {
    this.driver = driver;
    this.node = driver.node();
    this.self = self;
    this.followers = followers;
  }

  /** Takes up a move, unless it has been already, and says how far it has come. */
  ReplicaMove.Stage request(ReplicaMove move) {
    ReplicaMove committed = driver.committedMove();
    if (move.supersedes(committed) && move.supersedes(requested)) {
      requested = move;
      toLog = move;
    }
    return committed != null && committed.epoch() == move.epoch() && !node.isChangingMembers()
        ? stageOf(committed, node.configuration())
        : ReplicaMove.Stage.UNDER_WAY;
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
      node.propose(new RaftEntryPayload.MoveIntent(toLog));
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
      node.reconfigure(configuration.withoutLearner(newcomersOf(move, configuration).getFirst()));
    } else {
      move.addedReplicas().stream()
          .filter(newcomer -> !configuration.learners().contains(newcomer))
          .findFirst()
          .ifPresentOrElse(this::addLearner, () -> enterJoint(move, configuration));
    }
  }

  private void addLearner(ReplicaIncarnation newcomer) {
    // Or the newcomer would apply every commit since the last one, which takes far longer.
    driver.takeSnapshot();
    node.reconfigure(node.configuration().withLearner(newcomer));
  }

  private void enterJoint(ReplicaMove move, RaftConfiguration configuration) {
    RaftConfiguration joint =
        configuration.joint(move.addedReplicas(), membersOn(move.out(), configuration));
    if (joint.joining().stream()
            .allMatch(
                newcomer ->
                    followers.isAdmitted(newcomer) && hasCaughtUp(newcomer, configuration.index()))
        && node.isQuorum(joint, this::hasJustAnswered)) {
      node.reconfigure(joint);
    }
  }

  /** No voter is given up for a newcomer that has gone silent. The root will call that move off. */
  private void leaveJoint(ReplicaMove move, RaftConfiguration joint) {
    if (!nextToLeave().contains(self)
        && node.isQuorum(joint, this::hasJustAnswered)
        && (move.cancelled() || joint.joining().stream().allMatch(this::hasJustAnswered))) {
      node.reconfigure(move.cancelled() ? joint.undone() : joint.finished());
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
    ReplicaMove committed = driver.committedMove();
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

  private static List<ReplicaIncarnation> membersOn(
      List<DiskId> disks, RaftConfiguration configuration) {
    return disks.stream().map(configuration::on).flatMap(Optional::stream).toList();
  }
}
