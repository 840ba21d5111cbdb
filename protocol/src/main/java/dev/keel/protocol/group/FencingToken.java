package dev.keel.protocol.group;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Failure;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's term and the group's generation, which every fetch and commit carries. The
 * token is valid only while both are current.
 */
public record FencingToken(Term term, Generation generation) {
  public FencingToken {
    requireNonNull(term);
    requireNonNull(generation);
  }

  /** The refusal of this token if it is stale, or null if it is current. */
  public @Nullable Failure refusalIfStale(FencingToken current) {
    if (!term.equals(current.term)) {
      return Failure.refused(
          ErrorCode.STALE_TERM,
          "The group has a new coordinator: send a heartbeat to get the current term, and try again.");
    }
    if (!generation.equals(current.generation)) {
      return Failure.refused(
          ErrorCode.STALE_GENERATION,
          "The group has changed: send a heartbeat to get the current generation, and try again.");
    }
    return null;
  }

  public boolean isAfter(FencingToken other) {
    return term.isAfter(other.term) || generation.isAfter(other.generation);
  }
}
