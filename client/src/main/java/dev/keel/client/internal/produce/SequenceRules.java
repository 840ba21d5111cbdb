package dev.keel.client.internal.produce;

import dev.keel.protocol.segment.TopicId;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway may ask of a named producer, beyond its options.
 *
 * @param maySkip whether it may begin although earlier numbers are not known to be stored
 * @param topic if set, it stores nothing in any other topic of that name
 */
public record SequenceRules(boolean maySkip, @Nullable TopicId topic) {
  public static final SequenceRules DEFAULT = new SequenceRules(true, null);
}
