package dev.keel.broker.raft.leader;

import dev.keel.broker.raft.api.DiskFacts;
import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.node.FollowerProgressTracker;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.raft.core.RaftNode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Transfers a group's leadership to a better replica. New proposals are held, the log drains, and
 * the target is told to start an election (TimeoutNow). If either step takes too long, the
 * proposals go ahead under the present leader.
 *
 * <p>A leader that is unfit, or is about to be removed, transfers at once, unless it is only
 * degraded and the others have no prompt quorum. Any other transfers only to the preferred leader,
 * the first of the replica set, once that has stayed caught up for a while. So a flapping replica
 * causes few elections, and its loss moves each group once.
 */
final class LeadershipTransfer {
  private static final int STEADY_TICKS = 12;

  /**
   * A transfer is work for both sides, so it waits longer while either is slow, but not for ever.
   */
  private static final int STEADY_TICKS_WHEN_SLOW = 120;

  /** An urgent transfer may be due to a slow disk, which slows the draining too. */
  private static final long URGENT_DRAIN_MILLIS = 1_000;

  private final RaftNode node;
  private final ReplicaSetView replicaSetView;
  private final PauseExcludingClock clock;
  private final DiskFacts disks;
  private final FollowerProgressTracker followers;
  private @Nullable ReplicaIncarnation preferred;
  private int steadyTicks;

  /** The transfer's target, while the log is draining. */
  private @Nullable ReplicaIncarnation target;

  private @Nullable ReplicaIncarnation lastTarget;
  private long drainUntilMillis;
  private long backoffUntilMillis;
  private boolean hasToldTarget;

  LeadershipTransfer(
      RaftNode node,
      ReplicaSetView replicaSetView,
      RaftContext context,
      FollowerProgressTracker followers) {
    this.node = node;
    this.replicaSetView = replicaSetView;
    this.clock = context.clock();
    this.disks = context.disks();
    this.followers = followers;
  }

  /**
   * Checks whether the preferred leader is caught up, and says whether a transfer has now begun.
   */
  boolean tick(boolean mayBegin) {
    ReplicaIncarnation best =
        candidates().filter(replicaSetView::isPreferredLeader).findFirst().orElse(null);
    boolean steady = best != null && best.equals(preferred) && followers.isCaughtUp(best);
    steadyTicks = steady && !holdsProposals() ? steadyTicks + 1 : 0;
    preferred = best;
    if (best == null || !mayBegin || steadyTicks < ticksBefore(best)) {
      return false;
    }
    begin(best, FollowerProgressTracker.TICK_MILLIS);
    return true;
  }

  private int ticksBefore(ReplicaIncarnation next) {
    return disks.isSlow(next.disk()) || disks.isSlow(replicaSetView.self().disk())
        ? STEADY_TICKS_WHEN_SLOW
        : STEADY_TICKS;
  }

  void suspect(DiskId peer) {
    if (preferred != null && preferred.disk().equals(peer)) {
      steadyTicks = 0;
    }
    if (target != null && target.disk().equals(peer)) {
      abort();
    }
  }

  /** A leader that is among the {@code leavers} transfers to a voter that is not. */
  void advance(List<ReplicaIncarnation> leavers) {
    boolean leaving = leavers.contains(replicaSetView.self());
    if (hasToldTarget && !node.isTransferring()) {
      abort();
    }
    if (!holdsProposals() && (leaving || shouldGiveWay())) {
      beginUrgently(leaving, leavers);
    }
    if (target == null) {
      return;
    }
    if (node.commitIndex() == node.lastIndex()
        && followers.hasReplicated(target, node.commitIndex())) {
      node.transferTo(target);
      hasToldTarget = true;
      target = null;
    } else if (clock.millis() >= drainUntilMillis) {
      abort();
    }
  }

  boolean holdsProposals() {
    return target != null || hasToldTarget;
  }

  /**
   * An election takes two commits' time. If the successor would need a slow replica for its quorum,
   * that only delays the commits which move segments off the slow brokers.
   */
  private boolean shouldGiveWay() {
    DiskId self = replicaSetView.self().disk();
    if (!disks.isOnlyDegraded(self)) {
      return !disks.isFit(self);
    }
    long prompt = node.otherVoters().stream().filter(voter -> !disks.isSlow(voter.disk())).count();
    return 2 * prompt > node.otherVoters().size() + 1;
  }

  /** A target that has just failed to take over is tried last. */
  private void beginUrgently(boolean evenToTheUnfit, List<ReplicaIncarnation> leavers) {
    if (clock.millis() >= backoffUntilMillis) {
      candidates()
          .filter(voter -> !evenToTheUnfit || !leavers.contains(voter))
          .filter(
              voter ->
                  (evenToTheUnfit || replicaSetView.isFit(voter)) && followers.isCaughtUp(voter))
          .min(Comparator.comparing(voter -> voter.equals(lastTarget)))
          .ifPresent(voter -> begin(voter, URGENT_DRAIN_MILLIS));
    }
  }

  private Stream<ReplicaIncarnation> candidates() {
    return replicaSetView.leaderPreference().stream().filter(node.otherVoters()::contains);
  }

  private void begin(ReplicaIncarnation chosen, long drainMillis) {
    target = chosen;
    lastTarget = chosen;
    drainUntilMillis = clock.millis() + drainMillis;
  }

  private void abort() {
    target = null;
    hasToldTarget = false;
    backoffUntilMillis = clock.millis() + FollowerProgressTracker.TICK_MILLIS;
  }
}
