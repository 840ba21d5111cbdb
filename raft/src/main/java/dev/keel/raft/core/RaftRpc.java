package dev.keel.raft.core;

import dev.keel.common.Bytes;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.Tenure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Raft's requests and answers.
 *
 * <p>A {@code round} numbers the leader's ReadIndex rounds within its term. A {@code sequence}
 * numbers its requests to one follower, from 1, so that it can tell which of them was answered.
 */
public sealed interface RaftRpc {
  /** The sender's term, except in a request for a pre-vote and in its grant. */
  long term();

  /** With no entries it is a heartbeat, whose answer also shows whether earlier entries arrived. */
  @Tag(1)
  record AppendEntries(
      long term,
      long round,
      long sequence,
      long previousIndex,
      long previousTerm,
      long commitIndex,
      List<LogEntry> entries)
      implements RaftRpc {}

  /**
   * The follower's log matches the leader's up to {@code receivedIndex}, and is durable up to
   * {@code flushedIndex}.
   */
  @Tag(2)
  record AppendAccepted(long term, long round, long receivedIndex, long flushedIndex)
      implements RaftRpc {}

  /** The logs match at {@code hintIndex} at most, where the follower's has {@code hintTerm}. */
  @Tag(3)
  record AppendRejected(long term, long round, long sequence, long hintIndex, long hintTerm)
      implements RaftRpc {}

  /** Delivers the chunk of that {@code number}. With no chunk it is a heartbeat. */
  @Tag(13)
  record InstallSnapshot(
      long term,
      long round,
      long sequence,
      long lastIndex,
      long lastTerm,
      RaftConfiguration configuration,
      int chunkCount,
      int number,
      @Nullable Bytes chunk)
      implements RaftRpc {}

  /** The follower has the chunks before {@code number} of the snapshot at {@code lastIndex}. */
  @Tag(5)
  record RequestChunk(long term, long round, long sequence, long lastIndex, int number)
      implements RaftRpc {}

  /** Asks whether the sender could win {@code term}, and changes nobody's term. */
  @Tag(6)
  record RequestPreVote(long term, long lastIndex, long lastTerm) implements RaftRpc {}

  /** A grant has the term that was asked about, and a refusal has the sender's own. */
  @Tag(7)
  record PreVote(long term, boolean granted) implements RaftRpc {}

  /** A voter that has a live leader refuses it if it is {@code sticky}. */
  @Tag(8)
  record RequestVote(long term, long lastIndex, long lastTerm, boolean sticky) implements RaftRpc {}

  /** The answer to the request that the candidate made in {@code candidateTenure}. */
  @Tag(9)
  record Vote(long term, boolean granted, Tenure candidateTenure) implements RaftRpc {}

  /** The leader asks a follower that has its whole log to stand at once. */
  @Tag(10)
  record TimeoutNow(long term, long lastIndex, long lastTerm) implements RaftRpc {}
}
