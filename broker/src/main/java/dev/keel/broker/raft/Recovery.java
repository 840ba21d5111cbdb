package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.LedgerRecord.Ballot;
import dev.keel.broker.raft.LedgerRecord.Entry;
import dev.keel.broker.raft.LedgerRecord.Opened;
import dev.keel.broker.raft.LedgerRecord.Piece;
import dev.keel.broker.raft.LedgerRecord.Truncated;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.Tenure;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;

/** Reads a ledger back into the state that MicroRaft starts from. */
final class Recovery {
  private final List<Piece> pieces = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final Roster roster;
  private Ballot ballot = new Ballot(0, null);

  Recovery(Roster roster, List<Bytes> ledger) {
    this.roster = roster;
    for (Bytes bytes : ledger) {
      switch (LedgerRecord.CODEC.decode(bytes)) {
        case Opened(Tenure owner) -> check(owner.equals(roster.self()), "a ledger has one owner");
        case Ballot latest -> ballot = latest;
        case Piece piece -> pieces.add(piece);
        case Entry entry -> append(entry);
        case Truncated(long firstIndex) -> entries.removeIf(entry -> entry.index() >= firstIndex);
      }
    }
  }

  private void append(Entry entry) {
    long snapshotIndex = pieces.isEmpty() ? 0 : pieces.getFirst().index();
    check(entry.index() == snapshotIndex + entries.size() + 1, "a ledger's log has no gaps");
    entries.add(entry);
  }

  Roster roster() {
    return roster;
  }

  RestoredRaftState state() {
    Tenure votedFor = ballot.votedFor();
    Members founders = Members.founding(roster.lineup().founders());
    Members beforeLog = pieces.isEmpty() ? founders : pieces.getFirst().members();
    return new RestoredRaftState(
        Node.MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Endpoint(roster.self()))
            .setVoting(beforeLog.voters().contains(roster.self()))
            .build(),
        founders.view(),
        Node.MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(ballot.term())
            .setVotedFor(votedFor == null ? null : new Endpoint(votedFor))
            .build(),
        pieces.isEmpty() ? null : snapshot(),
        entries.stream().map(Entry::toLogEntry).toList());
  }

  private SnapshotEntry snapshot() {
    Piece first = pieces.getFirst();
    check(pieces.size() == first.count(), "a ledger's snapshot is whole");
    return Node.MODELS
        .createSnapshotEntryBuilder()
        .setIndex(first.index())
        .setTerm(first.term())
        .setSnapshotChunks(pieces.stream().map(Piece::toChunk).toList())
        .setGroupMembersView(first.members().view())
        .build();
  }
}
