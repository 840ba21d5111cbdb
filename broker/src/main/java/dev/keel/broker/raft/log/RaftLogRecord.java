package dev.keel.broker.raft.log;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.log.RaftEntryPayload.Commands;
import dev.keel.common.Bytes;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.codec.Codec;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import org.jspecify.annotations.Nullable;

/**
 * One stored record of a replica's Raft log. Entries and snapshot chunks travel between brokers in
 * this form too.
 */
public sealed interface RaftLogRecord {
  Codec<RaftLogRecord> CODEC = Codec.of(RaftLogRecord.class);

  /** Always the first record. */
  @Tag(1)
  record Opened(ReplicaIncarnation owner) implements RaftLogRecord {}

  @Tag(2)
  record TermAndVote(int term, @Nullable ReplicaIncarnation votedFor) implements RaftLogRecord {}

  /** One chunk of the snapshot that was taken at {@code index}. */
  @Tag(3)
  record Chunk(
      long index, int term, int number, int count, RaftConfiguration configuration, Bytes state)
      implements RaftLogRecord {
    public static Chunk of(SnapshotChunk chunk) {
      return new Chunk(
          chunk.getIndex(),
          chunk.getTerm(),
          chunk.getSnapshotChunkIndex(),
          chunk.getSnapshotChunkCount(),
          RaftConfiguration.of(chunk.getGroupMembersView()),
          (Bytes) chunk.getOperation());
    }

    public SnapshotChunk toChunk() {
      return MicroRaftModels.FACTORY
          .createSnapshotChunkBuilder()
          .setIndex(index)
          .setTerm(term)
          .setSnapshotChunkIndex(number)
          .setSnapshotChunkCount(count)
          .setOperation(Bytes.wrap(state.toArray()))
          .setGroupMembersView(configuration.view())
          .build();
    }
  }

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
}
