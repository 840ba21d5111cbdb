package dev.keel.broker.raft.message;

import dev.keel.broker.raft.log.NumberedChunk;
import dev.keel.broker.raft.log.RaftConfiguration;
import dev.keel.broker.raft.log.RaftLogRecord.Entry;
import dev.keel.protocol.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Raft's RPCs as they are sent between brokers, each in a {@link RaftEnvelope}.
 *
 * <p>A {@code round} numbers the leader's ReadIndex rounds within its term. A {@code flow} numbers
 * the requests to one follower whose answer the leader waits for, and is zero on the others.
 */
public sealed interface RaftRpc {

  @Tag(1)
  record AppendEntries(
      int term,
      long round,
      long flow,
      long previousIndex,
      int previousTerm,
      long commitIndex,
      List<Entry> entries)
      implements RaftRpc {}

  @Tag(2)
  record AppendAccepted(int term, long round, long flow, long lastIndex) implements RaftRpc {}

  @Tag(3)
  record AppendRejected(int term, long round, long flow, long nextIndex) implements RaftRpc {}

  /** Offers a snapshot, or with a {@code chunk}, delivers part of it. */
  @Tag(4)
  record InstallSnapshot(
      int term,
      long round,
      long flow,
      long lastIndex,
      int lastTerm,
      int chunkCount,
      RaftConfiguration configuration,
      @Nullable NumberedChunk chunk)
      implements RaftRpc {}

  @Tag(5)
  record RequestChunk(int term, long round, long flow, long lastIndex, int number)
      implements RaftRpc {}

  @Tag(6)
  record RequestPreVote(int term, long lastIndex, int lastTerm) implements RaftRpc {}

  @Tag(7)
  record PreVote(int term, boolean granted) implements RaftRpc {}

  /** A voter that has a live leader refuses it if it is {@code sticky}. */
  @Tag(8)
  record RequestVote(int term, long lastIndex, int lastTerm, boolean sticky) implements RaftRpc {}

  @Tag(9)
  record Vote(int term, boolean granted) implements RaftRpc {}

  @Tag(10)
  record TimeoutNow(int term, long lastIndex, int lastTerm) implements RaftRpc {}

  /** Has a follower flush the leader's watermark, which covers the log up to {@code index}. */
  @Tag(11)
  record SaveWatermarks(long term, long index) implements RaftRpc {}

  @Tag(12)
  record WatermarksSaved(long term, long index) implements RaftRpc {}
}
