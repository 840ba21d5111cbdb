package dev.keel.broker.raft.log;

import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.codec.Codec;
import dev.keel.raft.core.HardState;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftEntryPayload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One stored record of a replica's Raft log. */
public sealed interface RaftLogRecord {
  Codec<RaftLogRecord> CODEC = Codec.of(RaftLogRecord.class);

  /** Always the first record. */
  @Tag(1)
  record Opened(ReplicaIncarnation owner) implements RaftLogRecord {}

  /** A {@link HardState}, with the values of its tenures. */
  @Tag(2)
  record TermAndVote(
      long term, @Nullable ReplicaIncarnation votedFor, long votedForTenure, long admittedTenure)
      implements RaftLogRecord {
    static TermAndVote of(HardState state) {
      return new TermAndVote(
          state.term(), state.votedFor(), state.votedForTenure().value(), state.admitted().value());
    }

    HardState toHardState() {
      return new HardState(term, votedFor, new Tenure(votedForTenure), new Tenure(admittedTenure));
    }
  }

  /** The snapshot that was taken at {@code index}, by the numbers of its chunks in the store. */
  @Tag(6)
  record Snapshot(long index, long term, RaftConfiguration configuration, List<Long> chunks)
      implements RaftLogRecord {}

  @Tag(4)
  record Entry(long index, long term, RaftEntryPayload payload) implements RaftLogRecord {
    static Entry of(LogEntry entry) {
      return new Entry(entry.index(), entry.term(), entry.payload());
    }
  }

  /** The entries from {@code firstIndex} on never committed, and are gone. */
  @Tag(5)
  record Truncated(long firstIndex) implements RaftLogRecord {}

  /**
   * No longer written. An earlier log, which ended before {@code term}, had diverged and is gone.
   */
  @Tag(7)
  record Discarded(long term) implements RaftLogRecord {}
}
