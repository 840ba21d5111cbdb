package dev.keel.broker.raft.log;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.log.RaftEntryPayload.Commands;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.codec.Codec;
import io.microraft.model.log.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One stored record of a replica's Raft log. Entries travel between brokers in this form too. */
public sealed interface RaftLogRecord {
  Codec<RaftLogRecord> CODEC = Codec.of(RaftLogRecord.class);

  /** Always the first record. */
  @Tag(1)
  record Opened(ReplicaIncarnation owner) implements RaftLogRecord {}

  @Tag(2)
  record TermAndVote(int term, @Nullable ReplicaIncarnation votedFor) implements RaftLogRecord {}

  /** The snapshot that was taken at {@code index}, by the numbers of its chunks in the store. */
  @Tag(6)
  record Snapshot(long index, int term, RaftConfiguration configuration, List<Long> chunks)
      implements RaftLogRecord {}

  @Tag(4)
  record Entry(long index, int term, RaftEntryPayload payload) implements RaftLogRecord {
    public Entry {
      check(
          !(payload instanceof Commands commands)
              || commands.encoded().isEmpty()
              || commands.term().value() == term,
          "a command enters the log in the term that proposed it");
    }

    public static Entry of(LogEntry entry) {
      return new Entry(entry.getIndex(), entry.getTerm(), RaftEntryPayload.of(entry));
    }

    public LogEntry toLogEntry() {
      return MicroRaftModels.FACTORY
          .createLogEntryBuilder()
          .setIndex(index)
          .setTerm(term)
          .setOperation(payload.forLog())
          .build();
    }
  }

  /** The entries from {@code firstIndex} on never committed, and are gone. */
  @Tag(5)
  record Truncated(long firstIndex) implements RaftLogRecord {}

  /**
   * An earlier log had diverged, and is gone. One that ends in {@code term} or later outranks it.
   */
  @Tag(7)
  record Discarded(int term) implements RaftLogRecord {}
}
