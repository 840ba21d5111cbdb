package dev.keel.broker.raft.log;

import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.log.RaftLogRecord.Entry;
import dev.keel.broker.raft.log.RaftLogRecord.Opened;
import dev.keel.broker.raft.log.RaftLogRecord.TermAndVote;
import dev.keel.broker.raft.log.RaftLogRecord.Truncated;
import dev.keel.common.Bytes;
import dev.keel.storage.RaftLogStore;
import io.microraft.RaftEndpoint;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's store, on top of a {@link RaftLogStore}. It never waits for fsync: MicroRaft believes
 * that every write is durable at once, and the flush barrier holds back the messages that depend on
 * it.
 *
 * <p>A snapshot counts whole or not at all: its chunks are written one by one, and the Raft log is
 * rewritten to name them after the task that took or installed it.
 */
public final class MicroRaftStore implements RaftStore {
  private final RaftLogStore raftLogs;
  private final ReplicaSetView replicaSetView;
  private final UnflushedWrites unflushed;
  private final SnapshotChunkStore chunks;
  private final Queue<Runnable> writes = new ArrayDeque<>();
  private final int discardedFor;
  private boolean hasNewSnapshot;

  public MicroRaftStore(
      RaftLogStore raftLogs,
      ReplicaSetView replicaSetView,
      UnflushedWrites unflushed,
      int discardedFor) {
    this.discardedFor = discardedFor;
    this.raftLogs = raftLogs;
    this.replicaSetView = replicaSetView;
    this.unflushed = unflushed;
    this.chunks = new SnapshotChunkStore(raftLogs, replicaSetView.group());
  }

  /**
   * Makes the writes that a MicroRaft task asked for. Made inside the task, their exceptions would
   * be swallowed.
   */
  public void write(RaftState state) {
    while (!writes.isEmpty()) {
      writes.remove().run();
    }
    if (hasNewSnapshot) {
      hasNewSnapshot = false;
      rewrite(state);
      unflushed.wrote(UnflushedWrites.WHOLE_LOG);
    }
  }

  /** Replaces the Raft log with the fewest records that say the same, and returns them. */
  public List<Bytes> rewrite(RaftState state) {
    RaftLog log = state.log();
    List<RaftLogRecord> records = new ArrayList<>();
    records.add(new Opened(replicaSetView.self()));
    records.add(termAndVote(state.term(), state.votedEndpoint()));
    if (log.lastLogOrSnapshotTerm() < discardedFor) {
      records.add(new RaftLogRecord.Discarded(discardedFor));
    }
    List<Bytes> stateChunks =
        log.snapshotIndex() == 0
            ? List.of()
            : ((List<?>) log.snapshotEntry().getOperation())
                .stream().map(chunk -> (Bytes) ((SnapshotChunk) chunk).getOperation()).toList();
    List<Long> numbers = chunks.replace(log.snapshotIndex(), stateChunks);
    if (!numbers.isEmpty()) {
      SnapshotEntry snapshot = log.snapshotEntry();
      records.add(
          new RaftLogRecord.Snapshot(
              snapshot.getIndex(),
              snapshot.getTerm(),
              RaftConfiguration.of(snapshot.getGroupMembersView()),
              numbers));
    }

    for (long index = log.snapshotIndex() + 1; index <= log.lastLogOrSnapshotIndex(); index++) {
      records.add(Entry.of(log.getLogEntry(index)));
    }
    List<Bytes> encoded = records.stream().map(RaftLogRecord.CODEC::encode).toList();
    raftLogs.replace(replicaSetView.group(), encoded);
    return encoded;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {
    writes.add(
        () -> append(termAndVote(term.getTerm(), term.getVotedFor()), UnflushedWrites.WHOLE_LOG));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(entry -> writes.add(() -> append(Entry.of(entry), entry.getIndex())));
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    writes.add(() -> append(new Truncated(index), index));
  }

  @Override
  public void truncateLogEntriesUntil(long index) {
    hasNewSnapshot = true;
  }

  /** Whether this replica votes follows from the members in its Raft log. */
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    writes.add(() -> chunks.receive(chunk.getIndex(), (Bytes) chunk.getOperation()));
  }

  @Override
  public void deleteSnapshotChunks(long index, int count) {
    writes.add(() -> chunks.abandon(index));
  }

  @Override
  public void flush() {}

  private void append(RaftLogRecord record, long firstIndex) {
    raftLogs.append(replicaSetView.group(), RaftLogRecord.CODEC.encode(record));
    unflushed.wrote(firstIndex);
  }

  private static TermAndVote termAndVote(int term, @Nullable RaftEndpoint votedFor) {
    return new TermAndVote(term, votedFor == null ? null : ReplicaEndpoint.incarnationOf(votedFor));
  }
}
