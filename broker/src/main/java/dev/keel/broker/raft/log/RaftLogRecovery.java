package dev.keel.broker.raft.log;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.log.RaftLogRecord.Discarded;
import dev.keel.broker.raft.log.RaftLogRecord.Entry;
import dev.keel.broker.raft.log.RaftLogRecord.Opened;
import dev.keel.broker.raft.log.RaftLogRecord.Snapshot;
import dev.keel.broker.raft.log.RaftLogRecord.TermAndVote;
import dev.keel.broker.raft.log.RaftLogRecord.Truncated;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.raft.core.HardState;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftSnapshot;
import dev.keel.raft.core.StoredLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Reads a Raft log's records back into what a node starts from. */
public final class RaftLogRecovery {
  private final ReplicaSetView replicaSetView;
  private final List<LogEntry> entries = new ArrayList<>();
  private HardState state = HardState.initial(0);
  private RaftSnapshot snapshot;

  public RaftLogRecovery(
      ReplicaSetView replicaSetView, List<Bytes> records, Map<Long, Bytes> chunks) {
    this.replicaSetView = replicaSetView;
    // An empty log of a group that began with a state must never lead.
    this.snapshot =
        RaftSnapshot.empty(
            replicaSetView.replicaSet().seeded()
                ? RaftConfiguration.UNKNOWN
                : RaftConfiguration.of(replicaSetView.replicaSet().initialReplicas(), List.of()));
    for (Bytes bytes : records) {
      switch (RaftLogRecord.CODEC.decode(bytes)) {
        case Opened(ReplicaIncarnation owner) ->
            check(owner.equals(replicaSetView.self()), "a Raft log has one owner");
        case TermAndVote latest -> state = latest.toHardState();
        case Snapshot stored -> snapshot = load(stored, chunks);
        case Discarded discarded -> {}
        case Entry(long index, long term, var payload) ->
            entries.add(new LogEntry(index, term, payload));
        case Truncated(long firstIndex) -> entries.removeIf(entry -> entry.index() >= firstIndex);
      }
    }
  }

  public ReplicaSetView replicaSetView() {
    return replicaSetView;
  }

  public StoredLog stored() {
    return new StoredLog(state, snapshot, entries);
  }

  private static RaftSnapshot load(Snapshot stored, Map<Long, Bytes> chunks) {
    return new RaftSnapshot(
        stored.index(),
        stored.term(),
        stored.configuration(),
        stored.chunks().stream()
            .map(number -> requireNonNull(chunks.get(number), "a Raft log's snapshot is whole"))
            .toList());
  }
}
