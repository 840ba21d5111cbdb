package dev.keel.protocol.segment;

import dev.keel.protocol.cluster.DiskId;
import org.jspecify.annotations.Nullable;

/**
 * The follower, if any, that an active segment's permits do without, like a replica that Kafka has
 * taken out of the ISR. A fence at that follower revokes no permit.
 *
 * @param version raised by the segment's writer with each change, so that a late request loses
 */
public record FollowerExclusion(long version, @Nullable DiskId follower) {
  public static final FollowerExclusion NONE = new FollowerExclusion(0, null);

  public boolean excludes(DiskId replica) {
    return replica.equals(follower);
  }

  public FollowerExclusion changedTo(@Nullable DiskId next) {
    return new FollowerExclusion(version + 1, next);
  }
}
