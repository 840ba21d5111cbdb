package dev.keel.protocol.segment;

import dev.keel.protocol.keys.StepFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a topic's sealed segments hold of one producer. A writer knows only its own segment, so the
 * producer sends it no record that an earlier one has.
 *
 * @param lastSequence for each key, the number up to which the producer's records are stored
 * @param forgottenThrough for each key, the number of the latest segment of which the topic no
 *     longer knows that
 * @param claim set if the topic knows the producer by name
 */
public record ProducerHistory(
    StepFunction lastSequence, StepFunction forgottenThrough, @Nullable NameClaim claim) {
  public static final ProducerHistory NONE =
      new ProducerHistory(StepFunction.NONE, StepFunction.NONE, null);
}
