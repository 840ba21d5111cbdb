package dev.keel.broker.raft.log;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.storage.RaftLogStore;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.SnapshotEntry;
import java.util.ArrayList;
import java.util.List;

/** The Raft log of a group that begins with a state, and not empty: one snapshot, at index 1. */
public final class SeededRaftLog {
  private static final long INDEX = 1;

  private SeededRaftLog() {}

  /** Stores the chunks, and gives the records, which the caller must write in the same turn. */
  public static List<Bytes> of(
      RaftLogStore raftLogs,
      VnodeId group,
      ReplicaIncarnation owner,
      ReplicaSet replicaSet,
      Term term,
      Term logTerm,
      List<Bytes> chunks) {
    RaftConfiguration voters = RaftConfiguration.initial(replicaSet.initialVoters());
    return of(raftLogs, group, owner, INDEX, term, logTerm, voters, chunks);
  }

  /** The same, for a snapshot that stands for a whole earlier log. */
  public static List<Bytes> of(
      RaftLogStore raftLogs,
      VnodeId group,
      ReplicaIncarnation owner,
      long index,
      Term term,
      Term logTerm,
      RaftConfiguration voters,
      List<Bytes> chunks) {
    int raftTerm = Math.toIntExact(term.value());
    List<RaftLogRecord> records = new ArrayList<>();
    records.add(new RaftLogRecord.Opened(owner));
    records.add(new RaftLogRecord.TermAndVote(raftTerm, null));
    records.add(
        new RaftLogRecord.Snapshot(
            index,
            Math.toIntExact(logTerm.value()),
            voters,
            new SnapshotChunkStore(raftLogs, group).replace(index, chunks)));
    return records.stream().map(RaftLogRecord.CODEC::encode).toList();
  }

  /** Whether a log that ends with this entry holds its seed and nothing more. */
  public static boolean endsAtSeed(BaseLogEntry last) {
    return last instanceof SnapshotEntry && last.getIndex() == INDEX;
  }
}
