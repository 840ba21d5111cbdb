package dev.keel.broker.raft.log;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.log.RaftLogRecord.Chunk;
import dev.keel.broker.raft.log.RaftLogRecord.Entry;
import dev.keel.broker.raft.log.RaftLogRecord.Opened;
import dev.keel.broker.raft.log.RaftLogRecord.TermAndVote;
import dev.keel.broker.raft.log.RaftLogRecord.Truncated;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;

/** Reads a Raft log back into the state that MicroRaft starts from. */
public final class RaftLogRecovery {
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final ReplicaSetView replicaSetView;
  private TermAndVote termAndVote = new TermAndVote(0, null);

  public RaftLogRecovery(ReplicaSetView replicaSetView, List<Bytes> records) {
    this.replicaSetView = replicaSetView;
    for (Bytes bytes : records) {
      switch (RaftLogRecord.CODEC.decode(bytes)) {
        case Opened(ReplicaIncarnation owner) ->
            check(owner.equals(replicaSetView.self()), "a Raft log has one owner");
        case TermAndVote latest -> termAndVote = latest;
        case Chunk chunk -> chunks.add(chunk);
        case Entry entry -> append(entry);
        case Truncated(long firstIndex) -> entries.removeIf(entry -> entry.index() >= firstIndex);
      }
    }
  }

  private void append(Entry entry) {
    long snapshotIndex = chunks.isEmpty() ? 0 : chunks.getFirst().index();
    check(entry.index() == snapshotIndex + entries.size() + 1, "a Raft log has no gaps");
    entries.add(entry);
  }

  public ReplicaSetView replicaSetView() {
    return replicaSetView;
  }

  public RestoredRaftState state() {
    ReplicaIncarnation votedFor = termAndVote.votedFor();
    RaftConfiguration initial =
        RaftConfiguration.initial(replicaSetView.replicaSet().initialVoters());
    RaftConfiguration beforeLog = chunks.isEmpty() ? initial : chunks.getFirst().configuration();
    return new RestoredRaftState(
        MicroRaftModels.FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new ReplicaEndpoint(replicaSetView.self()))
            .setVoting(beforeLog.voters().contains(replicaSetView.self()))
            .build(),
        initial.view(),
        MicroRaftModels.FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(termAndVote.term())
            .setVotedFor(votedFor == null ? null : new ReplicaEndpoint(votedFor))
            .build(),
        chunks.isEmpty() ? null : snapshot(),
        entries.stream().map(Entry::toLogEntry).toList());
  }

  private SnapshotEntry snapshot() {
    Chunk first = chunks.getFirst();
    check(chunks.size() == first.count(), "a Raft log's snapshot is whole");
    return MicroRaftModels.FACTORY
        .createSnapshotEntryBuilder()
        .setIndex(first.index())
        .setTerm(first.term())
        .setSnapshotChunks(chunks.stream().map(Chunk::toChunk).toList())
        .setGroupMembersView(first.configuration().view())
        .build();
  }
}
