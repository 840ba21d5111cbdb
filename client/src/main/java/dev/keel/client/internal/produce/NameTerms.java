package dev.keel.client.internal.produce;

import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SequenceRules;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway may ask of a named producer, beyond its options.
 *
 * @param owner that of the gateway's caller. For any other client the brokers apply it themselves
 * @param usable the claims under which it may send
 */
public record NameTerms(@Nullable String owner, SequenceRules rules, Predicate<NameClaim> usable) {
  public static final NameTerms DEFAULT = new NameTerms(null, SequenceRules.DEFAULT);

  public NameTerms(@Nullable String owner, SequenceRules rules) {
    this(owner, rules, claim -> true);
  }

  ProducerId idOf(String name) {
    return owner == null ? ProducerId.named(name) : ProducerId.named(name).ownedBy(owner);
  }
}
