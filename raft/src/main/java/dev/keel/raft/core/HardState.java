package dev.keel.raft.core;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import org.jspecify.annotations.Nullable;

/**
 * What a replica stores beside its log.
 *
 * @param votedForTenure a vote is given to one tenure of the candidate, since the next may have
 *     forgotten that it has led this term
 * @param admitted the latest of this replica's own tenures that it has known to be admitted
 */
public record HardState(
    long term, @Nullable ReplicaIncarnation votedFor, Tenure votedForTenure, Tenure admitted) {
  /** That of a replica which begins in {@code term}. */
  public static HardState initial(long term) {
    return new HardState(term, null, Tenure.FIRST, Tenure.FIRST);
  }
}
