package dev.keel.broker.raft.node;

import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import io.microraft.impl.state.FollowerState;
import java.util.HashMap;
import java.util.Map;

/** How one leader's followers are keeping up. */
public final class FollowerProgressTracker {
  public static final long REVIEW_MILLIS = 250;

  private static final int REVIEWS_A_STRETCH = 8;

  private final MicroRaftNode node;
  private final PauseExcludingClock clock;
  private final Map<ReplicaIncarnation, Long> lastRounds = new HashMap<>();
  private long committedAtReview;
  private long committedAtStretch;
  private long committedAtStretchBefore;
  private long reviews;

  public FollowerProgressTracker(MicroRaftNode node, PauseExcludingClock clock) {
    this.node = node;
    this.clock = clock;
    this.committedAtReview = node.commitIndex();
  }

  public void answered(ReplicaIncarnation follower, long round) {
    lastRounds.merge(follower, round, Math::max);
  }

  public void review() {
    committedAtReview = node.commitIndex();
    if (++reviews % REVIEWS_A_STRETCH == 0) {
      committedAtStretchBefore = committedAtStretch;
      committedAtStretch = committedAtReview;
    }
  }

  /** Whether a follower has been heard lately, and has what was committed by the last review. */
  public boolean keepsUp(ReplicaIncarnation follower) {
    return has(follower, committedAtReview) && wasHeardWithin(follower, REVIEW_MILLIS);
  }

  /**
   * Whether a follower, which joined at {@code index} some seconds ago, is no more than those
   * behind.
   */
  public boolean trails(ReplicaIncarnation follower, long index) {
    return committedAtStretchBefore >= index
        && has(follower, committedAtStretchBefore)
        && wasHeardWithin(follower, REVIEW_MILLIS);
  }

  public boolean has(ReplicaIncarnation follower, long index) {
    FollowerState state = node.follower(follower);
    return state != null && state.matchIndex() >= index;
  }

  public boolean wasHeardWithin(ReplicaIncarnation follower, long millis) {
    FollowerState state = node.follower(follower);
    return state != null && clock.millis() - state.responseTimestamp() < millis;
  }

  public boolean hasAnsweredAfter(ReplicaIncarnation follower, long round) {
    return lastRounds.getOrDefault(follower, 0L) > round;
  }
}
