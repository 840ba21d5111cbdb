package dev.keel.broker.segment;

import dev.keel.broker.limits.GateTimings;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.FollowerExclusion;
import dev.keel.protocol.wire.TopicRequest.ExcludeFollower;
import dev.keel.runtime.rpc.VnodeRouter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Has the topic's vnode record that one segment's permits do without a follower, and later that
 * they need it again, as a Kafka leader shrinks and expands its ISR. Otherwise every batch would go
 * through the gate for as long as the follower is down.
 *
 * <p>The writer ignores a follower only after the vnode has recorded that, and stops before it asks
 * for another change. So it never ignores a follower whose fence the vnode would count.
 */
final class FollowerExcluder {
  private final VnodeRouter router;
  private final SegmentWriter writer;
  private FollowerExclusion requested = FollowerExclusion.NONE;
  private boolean recorded = true;
  private boolean firstAttempt;

  FollowerExcluder(VnodeRouter router, SegmentWriter writer) {
    this.router = router;
    this.writer = writer;
  }

  /** The follower that permits may do without now. */
  @Nullable DiskId excluded() {
    return recorded ? requested.follower() : null;
  }

  /** The follower whose exclusion was last asked for, whether or not it has been recorded. */
  @Nullable DiskId requested() {
    return requested.follower();
  }

  /** Whether deliveries should wait for an exclusion, which costs far less than using the gate. */
  boolean isAwaited() {
    return firstAttempt && requested.follower() != null;
  }

  /** Asks for this follower to be the excluded one, or with null for none to be. */
  void exclude(@Nullable DiskId follower) {
    if (!Objects.equals(follower, requested.follower())) {
      requested = requested.changedTo(follower);
      recorded = false;
      firstAttempt = true;
      send(requested);
    }
  }

  private void send(FollowerExclusion change) {
    router.call(
        new ExcludeFollower(writer.topic(), writer.segment().id(), change),
        GateTimings.EXCLUSION_WAIT,
        result -> {
          if (change.equals(requested) && !writer.isClosed()) {
            firstAttempt = false;
            recorded = result instanceof Result.Ok<Done>;
            if (result instanceof Result.Failed<Done>(var failure) && failure.isTransient()) {
              send(change);
            }
            writer.advance();
          }
        });
  }
}
