package dev.keel.broker.topic.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.FollowerTenure;
import dev.keel.protocol.segment.SegmentId;
import java.util.List;
import java.util.Optional;

/**
 * Applies the commands that change active segments' followers. Once a seal has begun, the replicas
 * whose majority it fences must stay as they are. So must their tenures: a later one may have lost
 * the fence.
 */
final class FollowerEditor {
  private final TopicStateMachine topics;

  FollowerEditor(TopicStateMachine topics) {
    this.topics = topics;
  }

  /** Returns whether it has taken effect. */
  boolean replace(TopicCommand.ReplaceFollower change) {
    Tenure tenure = requireNonNullElse(change.tenure(), Tenure.FIRST);
    Optional<ActiveRange> changed =
        followedBy(change.segment(), change.out())
            .filter(range -> !range.replicas().contains(change.in()))
            .map(range -> range.replacing(change.out(), change.in(), tenure));
    changed.ifPresent(this::put);
    return changed.isPresent();
  }

  Result<Done> admit(List<FollowerTenure> followers) {
    for (FollowerTenure each : followers) {
      DiskId disk = each.follower();
      followedBy(each.segment(), disk)
          .filter(range -> each.tenure().isAfter(range.placement().tenureOf(disk)))
          .ifPresent(range -> put(range.replacing(disk, disk, each.tenure())));
    }
    return Result.ok(Done.DONE);
  }

  private Optional<ActiveRange> followedBy(SegmentId segment, DiskId follower) {
    return topics
        .active(segment)
        .filter(
            range -> range.sealing() == null && range.placement().followers().contains(follower));
  }

  private void put(ActiveRange range) {
    requireNonNull(topics.find(range.id().topic())).put(range);
  }
}
