package dev.keel.broker.group.state;

import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;

/**
 * A topic that a group reads: its layout as last heard, and the committed position of every key.
 *
 * @param dormant no member reads it, and all permits in it have been revoked
 */
public record SubscribedTopic(TopicLayout layout, CommittedPositions cursor, boolean dormant) {
  static SubscribedTopic from(TopicLayout layout, StepFunction start) {
    return new SubscribedTopic(layout, CommittedPositions.of(start), false);
  }

  /** Whether the committed cursor has passed a floor for which ranges are still kept together. */
  public boolean hasPassedASharedFloor() {
    return !layout.sharedFloors().isEmpty() && !layout.ahead(committed()).equals(layout);
  }

  SubscribedTopic withoutPassedFloors() {
    return hasPassedASharedFloor()
        ? new SubscribedTopic(layout.ahead(committed()), cursor, dormant)
        : this;
  }

  SubscribedTopic withDormant(boolean now) {
    return new SubscribedTopic(layout, cursor, now);
  }

  public TopicName topic() {
    return layout.topic();
  }

  public StepFunction committed() {
    return cursor.steps();
  }
}
