package dev.keel.client.internal.produce;

import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SequenceRules;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway may ask of a producer, beyond its options.
 *
 * @param owner that of the gateway's caller. For any other client the brokers apply it themselves
 * @param usable the claims under which it may send
 * @param leaderEpoch if set, no record is stored after one of the same key from a later epoch
 */
public record NameTerms(
    @Nullable String owner,
    SequenceRules rules,
    Predicate<NameClaim> usable,
    @Nullable LeaderEpoch leaderEpoch) {
  public static final NameTerms DEFAULT = new NameTerms(null, SequenceRules.DEFAULT);

  public NameTerms(@Nullable String owner, SequenceRules rules) {
    this(owner, rules, claim -> true, null);
  }

  public static NameTerms within(LeaderEpoch epoch) {
    return new NameTerms(null, SequenceRules.DEFAULT, claim -> true, epoch);
  }

  ProducerId idOf(String name) {
    return owner == null ? ProducerId.named(name) : ProducerId.named(name).ownedBy(owner);
  }
}
