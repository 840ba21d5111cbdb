package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.Operation.Commands;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.codec.Tag;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import org.jspecify.annotations.Nullable;

/**
 * What a replica keeps in its ledger. Entries and pieces travel between brokers in this form too.
 */
sealed interface LedgerRecord {
  Codec<LedgerRecord> CODEC = Codec.of(LedgerRecord.class);

  /** Always the first record. */
  @Tag(1)
  record Opened(Tenure owner) implements LedgerRecord {}

  @Tag(2)
  record Ballot(int term, @Nullable Tenure votedFor) implements LedgerRecord {}

  /** One piece of the snapshot that was taken at {@code index}. */
  @Tag(3)
  record Piece(long index, int term, int number, int count, Members members, Bytes state)
      implements LedgerRecord {
    static Piece of(SnapshotChunk chunk) {
      return new Piece(
          chunk.getIndex(),
          chunk.getTerm(),
          chunk.getSnapshotChunkIndex(),
          chunk.getSnapshotChunkCount(),
          Members.of(chunk.getGroupMembersView()),
          (Bytes) chunk.getOperation());
    }

    SnapshotChunk toChunk() {
      return Node.MODELS
          .createSnapshotChunkBuilder()
          .setIndex(index)
          .setTerm(term)
          .setSnapshotChunkIndex(number)
          .setSnapshotChunkCount(count)
          .setOperation(Bytes.wrap(state.toArray()))
          .setGroupMembersView(members.view())
          .build();
    }
  }

  @Tag(4)
  record Entry(long index, int term, Operation operation) implements LedgerRecord {
    public Entry {
      check(
          !(operation instanceof Commands commands)
              || commands.encoded().isEmpty()
              || commands.term().value() == term,
          "a command enters the log in the term that proposed it");
    }

    static Entry of(LogEntry entry) {
      return new Entry(entry.getIndex(), entry.getTerm(), Operation.of(entry));
    }

    LogEntry toLogEntry() {
      return Node.MODELS
          .createLogEntryBuilder()
          .setIndex(index)
          .setTerm(term)
          .setOperation(operation.forLog())
          .build();
    }
  }

  /** The entries from {@code firstIndex} on never committed, and are gone. */
  @Tag(5)
  record Truncated(long firstIndex) implements LedgerRecord {}
}
