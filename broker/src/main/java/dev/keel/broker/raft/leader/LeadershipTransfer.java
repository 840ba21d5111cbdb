package dev.keel.broker.raft.leader;

import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.node.FollowerProgressTracker;
import dev.keel.broker.raft.node.MicroRaftNode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes a group to a better leader. New proposals are held, the log drains, and the heir is told
 * to take over. If either step takes too long, the proposals go ahead under the present leader.
 *
 * <p>A leader that is unfit, or is about to be removed, does so at once. Any other yields only to
 * the lineup's first replica, once that has kept up for a while. So one that comes and goes costs
 * few elections, and its loss moves each group once.
 */
final class LeadershipTransfer {
  private static final int STEADY_REVIEWS = 12;

  /** A handover is work for both sides. It waits while either is slow, but that may be for good. */
  private static final int STRAINED_REVIEWS = 120;

  /**
   * A leader that is in a hurry may be so because its disk is slow, and then so is the draining.
   */
  private static final long HURRIED_DRAIN_MILLIS = 1_000;

  private final MicroRaftNode node;
  private final ReplicaSetView replicaSetView;
  private final PauseExcludingClock clock;
  private final Predicate<DiskId> isStrained;
  private final FollowerProgressTracker followers;
  private @Nullable ReplicaIncarnation favourite;
  private int steadyReviews;

  /** To whom the log is draining. */
  private @Nullable ReplicaIncarnation heir;

  private @Nullable ReplicaIncarnation lastHeir;
  private long drainUntilMillis;
  private long restUntilMillis;
  private @Nullable CompletableFuture<?> transfer;

  LeadershipTransfer(
      MicroRaftNode node,
      ReplicaSetView replicaSetView,
      RaftContext host,
      FollowerProgressTracker followers) {
    this.node = node;
    this.replicaSetView = replicaSetView;
    this.clock = host.clock();
    this.isStrained = host.isStrained();
    this.followers = followers;
  }

  /** Notes how the replica that should lead is doing, and says whether a handover has now begun. */
  boolean review(boolean mayBegin) {
    ReplicaIncarnation best =
        heirs().filter(replicaSetView::isFirstChoice).findFirst().orElse(null);
    boolean steady = best != null && best.equals(favourite) && followers.keepsUp(best);
    steadyReviews = steady && !holdsProposals() ? steadyReviews + 1 : 0;
    favourite = best;
    if (best == null || !mayBegin || steadyReviews < reviewsBefore(best)) {
      return false;
    }
    begin(best, FollowerProgressTracker.REVIEW_MILLIS);
    return true;
  }

  private int reviewsBefore(ReplicaIncarnation next) {
    return isStrained.test(next.disk()) || isStrained.test(replicaSetView.self().disk())
        ? STRAINED_REVIEWS
        : STEADY_REVIEWS;
  }

  void suspect(DiskId peer) {
    if (favourite != null && favourite.disk().equals(peer)) {
      steadyReviews = 0;
    }
    if (heir != null && heir.disk().equals(peer)) {
      giveUp();
    }
  }

  void advance(boolean leaving) {
    if (transfer != null && transfer.isDone()) {
      giveUp();
    }
    if (!holdsProposals() && (leaving || !replicaSetView.isFit(replicaSetView.self()))) {
      hurry(leaving);
    }
    if (heir == null) {
      return;
    }
    if (node.isAllCommitted() && followers.has(heir, node.commitIndex())) {
      transfer = node.transferTo(heir);
      heir = null;
    } else if (clock.millis() >= drainUntilMillis) {
      giveUp();
    }
  }

  boolean holdsProposals() {
    return heir != null || transfer != null;
  }

  /** An heir that has just failed to take over goes to the back of the line. */
  private void hurry(boolean evenToTheUnfit) {
    if (clock.millis() >= restUntilMillis) {
      heirs()
          .filter(
              voter -> (evenToTheUnfit || replicaSetView.isFit(voter)) && followers.keepsUp(voter))
          .min(Comparator.comparing(voter -> voter.equals(lastHeir)))
          .ifPresent(voter -> begin(voter, HURRIED_DRAIN_MILLIS));
    }
  }

  private Stream<ReplicaIncarnation> heirs() {
    return replicaSetView.succession().stream().filter(node.otherVoters()::contains);
  }

  private void begin(ReplicaIncarnation chosen, long drainMillis) {
    heir = chosen;
    lastHeir = chosen;
    drainUntilMillis = clock.millis() + drainMillis;
  }

  private void giveUp() {
    heir = null;
    transfer = null;
    restUntilMillis = clock.millis() + FollowerProgressTracker.REVIEW_MILLIS;
  }
}
