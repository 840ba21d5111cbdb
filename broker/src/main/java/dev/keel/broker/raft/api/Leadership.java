package dev.keel.broker.raft.api;

import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Callback;

/**
 * A handle for proposing and reading as one Raft group's leader in one term. Every operation
 * carries that term and is never forwarded, so the handle is useless once the term is over.
 * Callbacks never run from inside the call, and each runs in the end, at the latest when this
 * replica stops leading.
 *
 * @param <C> the group's commands
 * @param <R> what they answer
 */
public interface Leadership<C, R> {
  Term term();

  /**
   * Replicates a command and answers with the state machine's result, after the whole of its entry
   * has been applied. Commands keep their order, and many share an entry. Fails with a refusal
   * ({@code NOT_LEADER}, {@code OVERLOADED}, or {@code TOO_LARGE} beyond 4 MiB) only if the command
   * never entered the log, and otherwise with an unknown {@code NOT_LEADER}.
   */
  void propose(C command, Callback<R> done);

  /**
   * Raft's ReadIndex: succeeds once a round of heartbeats that began after this call has shown that
   * this replica still leads the term. The state machine then reflects every command that was
   * answered before the call. One round serves all waiting reads. Fails with a refusal.
   */
  void readIndex(Callback<Term> done);
}
