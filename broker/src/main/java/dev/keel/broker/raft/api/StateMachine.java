package dev.keel.broker.raft.api;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Result;
import java.util.List;

/**
 * The replicated state of one Raft group. It is pure: the same commands give the same state and
 * results on every replica.
 *
 * @param <C> its commands
 * @param <R> what they answer
 */
public interface StateMachine<C, R> {
  /** Applies a committed command, which the leader of {@code term} proposed in that term. */
  Result<R> apply(C command, Term term);

  /**
   * The whole state, in at least one chunk, each of a megabyte or so at most. A chunk is not stored
   * again if it is the same object as in the last snapshot, taken or restored.
   */
  List<Bytes> snapshot();

  /** Replaces the whole state. */
  void restore(List<Bytes> snapshot);
}
