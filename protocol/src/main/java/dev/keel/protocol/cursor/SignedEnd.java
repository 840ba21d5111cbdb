package dev.keel.protocol.cursor;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.TopicId;

/**
 * A writer's signed word that the positions of some keys are acknowledged up to {@code end}. It
 * comes with a member's records and goes with its commit, so that the coordinator need ask nobody.
 */
public record SignedEnd(TopicId topic, KeyRange keys, long end, long signature) {

  public SignedEnd {
    requireNonNull(topic);
    requireNonNull(keys);
  }
}
