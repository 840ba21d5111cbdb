package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies;
import java.util.Map;

/**
 * Decides which of a broker's copies a vnode needs. A copy that may hold an orphaned tail is
 * needed, whether or not the tail is recorded.
 */
public final class NeededCopies {
  private NeededCopies() {}

  public static FindNeededCopies.Needed among(
      FindNeededCopies request, TopicStateMachine topics, ClusterView view) {
    return new FindNeededCopies.Needed(
        request.ends().entrySet().stream()
            .filter(
                copy -> isNeeded(request.holder(), copy.getKey(), copy.getValue(), topics, view))
            .map(Map.Entry::getKey)
            .toList());
  }

  private static boolean isNeeded(
      DiskId holder, SegmentId id, long copyEnd, TopicStateMachine topics, ClusterView view) {
    Topic topic = topics.find(id.topic());
    if (topic == null) {
      return false;
    }
    if (topic.rangeOf(id).isPresent()
        || topics.orphans().isHeldBy(holder, id)
        || topics.replicaTasks().isCompleting(holder, id)) {
      return true;
    }
    SealedSegment sealed = topics.sealed(id);
    if (sealed != null) {
      return sealed.replicas().contains(holder)
          || copyEnd > sealed.end()
          || isUnderReplicated(sealed, topics, view);
    }
    // It has expired, or it was sealed empty and the whole copy is a tail.
    return !topic.hasExpiredBeyond(id, copyEnd);
  }

  /** A copy that the vnode has forgotten may then be the last. */
  private static boolean isUnderReplicated(
      SealedSegment sealed, TopicStateMachine topics, ClusterView view) {
    return sealed.replicas().stream()
            .filter(
                disk -> view.isUp(disk) && !topics.replicaTasks().isCompleting(disk, sealed.id()))
            .count()
        < ZoneRule.REPLICAS;
  }
}
