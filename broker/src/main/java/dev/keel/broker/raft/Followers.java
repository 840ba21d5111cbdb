package dev.keel.broker.raft;

import dev.keel.protocol.cluster.Tenure;
import io.microraft.impl.state.FollowerState;
import java.util.HashMap;
import java.util.Map;

/** How one leader's followers are keeping up. */
final class Followers {
  static final long REVIEW_MILLIS = 250;

  private static final int REVIEWS_A_STRETCH = 8;

  private final Node node;
  private final AwakeClock clock;
  private final Map<Tenure, Long> lastRounds = new HashMap<>();
  private long committedAtReview;
  private long committedAtStretch;
  private long committedAtStretchBefore;
  private long reviews;

  Followers(Node node, AwakeClock clock) {
    this.node = node;
    this.clock = clock;
    this.committedAtReview = node.commitIndex();
  }

  void answered(Tenure follower, long round) {
    lastRounds.merge(follower, round, Math::max);
  }

  void review() {
    committedAtReview = node.commitIndex();
    if (++reviews % REVIEWS_A_STRETCH == 0) {
      committedAtStretchBefore = committedAtStretch;
      committedAtStretch = committedAtReview;
    }
  }

  /** Whether a follower has been heard lately, and has what was committed by the last review. */
  boolean keepsUp(Tenure follower) {
    return has(follower, committedAtReview) && wasHeardWithin(follower, REVIEW_MILLIS);
  }

  /**
   * Whether a follower, which joined at {@code index} some seconds ago, is no more than those
   * behind.
   */
  boolean trails(Tenure follower, long index) {
    return committedAtStretchBefore >= index
        && has(follower, committedAtStretchBefore)
        && wasHeardWithin(follower, REVIEW_MILLIS);
  }

  boolean has(Tenure follower, long index) {
    FollowerState state = node.follower(follower);
    return state != null && state.matchIndex() >= index;
  }

  boolean wasHeardWithin(Tenure follower, long millis) {
    FollowerState state = node.follower(follower);
    return state != null && clock.millis() - state.responseTimestamp() < millis;
  }

  boolean hasAnsweredAfter(Tenure follower, long round) {
    return lastRounds.getOrDefault(follower, 0L) > round;
  }
}
