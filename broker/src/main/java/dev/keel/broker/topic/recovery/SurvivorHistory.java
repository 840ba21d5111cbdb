package dev.keel.broker.topic.recovery;

import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Tells what the survivor has missed of a topic from what an operator had given up before. Only an
 * established leader proposes commands, so the survivor has all that was committed before the term
 * of its last one. Any news in a descriptor of an earlier term is of another history.
 *
 * @param topic null if the survivor lacks it
 */
record SurvivorHistory(@Nullable Topic topic, Term lastTerm) {
  static final SurvivorHistory NONE = new SurvivorHistory(null, Term.NONE);

  /** A topic with no ranges has only been declared, by an earlier attempt at this recovery. */
  static SurvivorHistory of(TopicStateMachine topics, TopicId id, Term lastTerm) {
    Topic topic = topics.find(id);
    return topic == null || topic.ranges().isEmpty() ? NONE : new SurvivorHistory(topic, lastTerm);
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
