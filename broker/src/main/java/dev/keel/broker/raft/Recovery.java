package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.LedgerRecord.Ballot;
import dev.keel.broker.raft.LedgerRecord.Entry;
import dev.keel.broker.raft.LedgerRecord.Founded;
import dev.keel.broker.raft.LedgerRecord.Piece;
import dev.keel.broker.raft.LedgerRecord.Truncated;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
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

  Recovery(VnodeId group, DiskId self, List<Bytes> ledger) {
    List<DiskId> replicas = List.of();
    for (Bytes bytes : ledger) {
      switch (LedgerRecord.CODEC.decode(bytes)) {
        case Founded founded -> replicas = founded.replicas();
        case Ballot latest -> ballot = latest;
        case Piece piece -> pieces.add(piece);
        case Entry entry -> append(entry);
        case Truncated(long firstIndex) -> entries.removeIf(entry -> entry.index() >= firstIndex);
      }
    }
    this.roster = new Roster(group, self, replicas);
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
    DiskId votedFor = ballot.votedFor();
    return new RestoredRaftState(
        Node.MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Endpoint(roster.self()))
            .setVoting(true)
            .build(),
        roster.view(),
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
        .setSnapshotChunks(pieces.stream().map(piece -> piece.toChunk(roster)).toList())
        .setGroupMembersView(roster.view())
        .build();
  }
}
