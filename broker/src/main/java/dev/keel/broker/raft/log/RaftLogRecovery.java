package dev.keel.broker.raft.log;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.log.RaftLogRecord.Entry;
import dev.keel.broker.raft.log.RaftLogRecord.Opened;
import dev.keel.broker.raft.log.RaftLogRecord.Snapshot;
import dev.keel.broker.raft.log.RaftLogRecord.TermAndVote;
import dev.keel.broker.raft.log.RaftLogRecord.Truncated;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Term;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a Raft log back into the state that MicroRaft starts from. */
public final class RaftLogRecovery {
  private final Map<Long, Bytes> chunks;
  private final List<Entry> entries = new ArrayList<>();
  private final ReplicaSetView replicaSetView;
  private TermAndVote termAndVote = new TermAndVote(0, null);
  private @Nullable Snapshot snapshot;
  private int discardedFor;

  public RaftLogRecovery(
      ReplicaSetView replicaSetView, List<Bytes> records, Map<Long, Bytes> chunks) {
    this.chunks = chunks;
    this.replicaSetView = replicaSetView;
    for (Bytes bytes : records) {
      switch (RaftLogRecord.CODEC.decode(bytes)) {
        case Opened(ReplicaIncarnation owner) ->
            check(owner.equals(replicaSetView.self()), "a Raft log has one owner");
        case TermAndVote latest -> termAndVote = latest;
        case Snapshot stored -> snapshot = stored;
        case RaftLogRecord.Discarded(int term) -> discardedFor = term;
        case Entry entry -> append(entry);
        case Truncated(long firstIndex) -> entries.removeIf(entry -> entry.index() >= firstIndex);
      }
    }
  }

  private void append(Entry entry) {
    check(entry.index() == lastIndex() + 1, "a Raft log has no gaps");
    entries.add(entry);
  }

  public ReplicaSetView replicaSetView() {
    return replicaSetView;
  }

  public Term term() {
    return new Term(termAndVote.term());
  }

  /** The least term that outranks an earlier log which was discarded, or zero. */
  public int discardedFor() {
    return discardedFor;
  }

  public long lastIndex() {
    return (snapshot == null ? 0 : snapshot.index()) + entries.size();
  }

  /** Those after the snapshot. */
  public List<Entry> entries() {
    return entries;
  }

  /** None, if there is no snapshot. */
  public List<Bytes> snapshotChunks() {
    return snapshot == null
        ? List.of()
        : snapshot.chunks().stream()
            .map(number -> requireNonNull(chunks.get(number), "a Raft log's snapshot is whole"))
            .toList();
  }

  public RestoredRaftState state() {
    ReplicaIncarnation votedFor = termAndVote.votedFor();
    RaftConfiguration initial =
        RaftConfiguration.initial(replicaSetView.replicaSet().initialVoters());
    RaftConfiguration beforeLog = snapshot == null ? initial : snapshot.configuration();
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
        snapshot == null ? null : load(snapshot),
        entries.stream().map(Entry::toLogEntry).toList());
  }

  private SnapshotEntry load(Snapshot stored) {
    List<SnapshotChunk> loaded = new ArrayList<>();
    for (Bytes state : snapshotChunks()) {
      loaded.add(
          new NumberedChunk(
                  stored.index(),
                  stored.term(),
                  loaded.size(),
                  stored.chunks().size(),
                  stored.configuration(),
                  state)
              .toChunk());
    }

    return MicroRaftModels.FACTORY
        .createSnapshotEntryBuilder()
        .setIndex(stored.index())
        .setTerm(stored.term())
        .setSnapshotChunks(loaded)
        .setGroupMembersView(stored.configuration().view())
        .build();
  }
}
