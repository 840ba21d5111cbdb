package dev.keel.protocol.segment;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import org.jspecify.annotations.Nullable;

/**
 * On what terms a producer claims its name.
 *
 * @param maySkip what happens unless all the name's earlier records are known to be stored: its
 *     floor rises, or else the claim fails with {@code BAD_REQUEST}
 * @param topic if set, the claim fails with {@code CONFLICT} in any other topic of that name
 * @param outlivesTopic whether a topic that is deleted and made again still knows the name. That
 *     suits a producer that can quote no {@code topic}, and never uses a number for two records
 */
public record SequenceRules(boolean maySkip, @Nullable TopicId topic, boolean outlivesTopic) {
  public static final SequenceRules DEFAULT = new SequenceRules(true, null, false);

  public static final Failure TOPIC_REMADE =
      Failure.refused(ErrorCode.CONFLICT, "The topic has been deleted and made again.");

  /** A claim that the network has held up must not raise a floor in a later topic of that name. */
  public boolean lacksTopic() {
    return topic == null && !outlivesTopic;
  }

  public SequenceRules in(TopicId quoted) {
    return new SequenceRules(maySkip, quoted, outlivesTopic);
  }
}
