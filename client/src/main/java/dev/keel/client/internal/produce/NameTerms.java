package dev.keel.client.internal.produce;

import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SequenceRules;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway may ask of a named producer, beyond its options.
 *
 * @param owner that of the gateway's caller. For any other client the brokers apply it themselves
 */
public record NameTerms(@Nullable String owner, SequenceRules rules) {
  public static final NameTerms DEFAULT = new NameTerms(null, SequenceRules.DEFAULT);

  ProducerId idOf(String name) {
    return owner == null ? ProducerId.named(name) : ProducerId.named(name).ownedBy(owner);
  }
}
