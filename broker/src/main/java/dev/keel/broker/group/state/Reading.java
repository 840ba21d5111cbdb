package dev.keel.broker.group.state;

import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.topic.Layout;
import dev.keel.protocol.topic.TopicName;

/**
 * A topic that a group reads: its layout as last heard, and the committed position of every key.
 */
public record Reading(Layout layout, Committed cursor) {
  static Reading from(Layout layout, Steps start) {
    return new Reading(layout, Committed.of(start));
  }

  public TopicName topic() {
    return layout.topic();
  }

  public Steps committed() {
    return cursor.steps();
  }
}
