package dev.keel.protocol.group;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import org.jspecify.annotations.Nullable;

/**
 * What a fetch or commit must carry. It is good only while both parts are the group's current ones.
 */
public record FencingToken(Term term, Generation generation) {
  public FencingToken {
    requireNonNull(term);
    requireNonNull(generation);
  }

  /** Why this token is not good, given the current one; or null if it is. */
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
