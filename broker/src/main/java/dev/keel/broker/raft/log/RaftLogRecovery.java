package dev.keel.broker.raft.log;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.log.RaftLogRecord.Ballot;
import dev.keel.broker.raft.log.RaftLogRecord.Entry;
import dev.keel.broker.raft.log.RaftLogRecord.Opened;
import dev.keel.broker.raft.log.RaftLogRecord.Piece;
import dev.keel.broker.raft.log.RaftLogRecord.Truncated;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;

/** Reads a ledger back into the state that MicroRaft starts from. */
public final class RaftLogRecovery {
  private final List<Piece> pieces = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final ReplicaSetView replicaSetView;
  private Ballot ballot = new Ballot(0, null);

  public RaftLogRecovery(ReplicaSetView replicaSetView, List<Bytes> ledger) {
    this.replicaSetView = replicaSetView;
    for (Bytes bytes : ledger) {
      switch (RaftLogRecord.CODEC.decode(bytes)) {
        case Opened(ReplicaIncarnation owner) ->
            check(owner.equals(replicaSetView.self()), "a ledger has one owner");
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

  public ReplicaSetView replicaSetView() {
    return replicaSetView;
  }

  public RestoredRaftState state() {
    ReplicaIncarnation votedFor = ballot.votedFor();
    RaftConfiguration founders =
        RaftConfiguration.founding(replicaSetView.replicaSet().initialVoters());
    RaftConfiguration beforeLog = pieces.isEmpty() ? founders : pieces.getFirst().configuration();
    return new RestoredRaftState(
        MicroRaftModels.FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new ReplicaEndpoint(replicaSetView.self()))
            .setVoting(beforeLog.voters().contains(replicaSetView.self()))
            .build(),
        founders.view(),
        MicroRaftModels.FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(ballot.term())
            .setVotedFor(votedFor == null ? null : new ReplicaEndpoint(votedFor))
            .build(),
        pieces.isEmpty() ? null : snapshot(),
        entries.stream().map(Entry::toLogEntry).toList());
  }

  private SnapshotEntry snapshot() {
    Piece first = pieces.getFirst();
    check(pieces.size() == first.count(), "a ledger's snapshot is whole");
    return MicroRaftModels.FACTORY
        .createSnapshotEntryBuilder()
        .setIndex(first.index())
        .setTerm(first.term())
        .setSnapshotChunks(pieces.stream().map(Piece::toChunk).toList())
        .setGroupMembersView(first.configuration().view())
        .build();
  }
}
