package dev.keel.broker.topic.recovery;

import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells what the survivor has missed of a topic from what an operator had given up before. Only an
 * established leader proposes commands, so the survivor has all that was committed before the term
 * of its last one. Any news in a descriptor of an earlier term is of another history.
 *
 * @param topic null if the survivor lacks it
 * @param lostReplicas those that the vnode's recoveries have given up
 */
record SurvivorHistory(@Nullable Topic topic, Term lastTerm, List<DiskId> lostReplicas) {
  static final SurvivorHistory NONE = new SurvivorHistory(null, Term.NONE, List.of());

  /** A topic with no ranges has only been declared, by an earlier attempt at this recovery. */
  static SurvivorHistory of(
      TopicStateMachine topics, TopicId id, Term lastTerm, List<DiskId> lostReplicas) {
    Topic topic = topics.find(id);
    return topic == null || topic.ranges().isEmpty()
        ? NONE
        : new SurvivorHistory(topic, lastTerm, lostReplicas);
  }

  boolean isLaterThan(SegmentDescriptor descriptor) {
    return lastTerm.isAfter(descriptor.term());
  }

  /** Whether the topic outlived a deletion of this term. */
  boolean outlived(Term deletedIn) {
    return topic != null && lastTerm.isAfter(deletedIn);
  }

  long nextNumber() {
    return topic == null ? 0 : topic.nextNumber();
  }

  /**
   * A revival that the survivor lacks needed both other replicas, while all the holders were lost.
   */
  boolean mayHaveMissedLossOf(List<DiskId> holders) {
    return lostReplicas.stream().filter(disk -> !holders.contains(disk)).count() >= 2;
  }

  boolean has(SegmentId segment) {
    return topic != null
        && (topic.rangeOf(segment).isPresent() || topic.sealedSegments().find(segment) != null);
  }

  boolean excludes(SegmentDescriptor descriptor) {
    return topic != null
        && isLaterThan(descriptor)
        && !topic.hasEverOpened(descriptor.segment().id());
  }
}
