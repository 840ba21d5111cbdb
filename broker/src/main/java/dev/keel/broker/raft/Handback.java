package dev.keel.broker.raft;

import dev.keel.protocol.cluster.DiskId;
import io.microraft.impl.state.FollowerState;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Returns a group to its preferred replica, which keeps leaders evenly spread. Once that replica
 * has kept up for a while, new proposals are held, the log drains, and it is told to take over. If
 * either step takes too long, the proposals go ahead under the present leader and the wait
 * restarts.
 */
final class Handback {
  static final long REVIEW_MILLIS = 250;
  private static final int STEADY_REVIEWS = 12;

  private final Node node;
  private final AwakeClock clock;
  private final DiskId heir;
  private long lastIndexAtReview;
  private int steadyReviews;
  private boolean draining;
  private @Nullable CompletableFuture<?> transfer;

  Handback(Node node, AwakeClock clock, DiskId heir) {
    this.node = node;
    this.clock = clock;
    this.heir = heir;
  }

  /** Notes how the heir is doing, and says whether the handover has now begun. */
  boolean review(boolean mayBegin) {
    FollowerState follower = node.follower(heir);
    boolean keptUp =
        follower.matchIndex() >= lastIndexAtReview
            && clock.millis() - follower.responseTimestamp() < REVIEW_MILLIS;
    steadyReviews = keptUp && !holdsProposals() ? steadyReviews + 1 : 0;
    lastIndexAtReview = node.lastEntry().getIndex();
    draining = mayBegin && steadyReviews >= STEADY_REVIEWS;
    return draining;
  }

  void suspect(DiskId peer) {
    if (peer.equals(heir)) {
      steadyReviews = 0;
      draining = false;
    }
  }

  void advance(boolean allCommitted) {
    if (draining
        && allCommitted
        && node.follower(heir).matchIndex() == node.lastEntry().getIndex()) {
      draining = false;
      transfer = node.transferTo(heir);
    } else if (transfer != null && transfer.isDone()) {
      transfer = null;
    }
  }

  boolean holdsProposals() {
    return draining || transfer != null;
  }
}
