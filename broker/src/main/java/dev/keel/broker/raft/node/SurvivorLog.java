package dev.keel.broker.raft.node;

import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.log.RaftConfiguration;
import dev.keel.broker.raft.log.RaftEntryPayload.Commands;
import dev.keel.broker.raft.log.RaftLogRecovery;
import dev.keel.broker.raft.log.SeededRaftLog;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaRecovery;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.TermBlocks;
import java.util.ArrayList;
import java.util.List;

/**
 * Forces new voters on the log of a group's survivor. The whole log, committed or not, and one more
 * command become a single snapshot, whose configuration has those voters.
 *
 * <p>So a newcomer has all of it or nothing. With nothing it is no voter by its own log and cannot
 * stand, so every leader has the snapshot, as if it had been committed.
 */
public final class SurvivorLog {
  private SurvivorLog() {}

  public static boolean hasUndergone(RaftLogRecovery log, ReplicaRecovery recovery) {
    List<Bytes> chunks = log.snapshotChunks();
    return chunks.isEmpty()
        ? log.discardedFor() >= recovery.term().value()
        : EntryApplier.headerOf(chunks).recoveryEpoch() >= recovery.epoch();
  }

  /** Stores the chunks, and gives the records, which the caller must write in the same turn. */
  public static List<Bytes> force(
      RaftContext context,
      RaftLogRecovery log,
      ReplicaRecovery recovery,
      EntryApplier<?, ?> scratch,
      Bytes command) {
    if (!log.snapshotChunks().isEmpty()) {
      scratch.installSnapshot(0, List.copyOf(log.snapshotChunks()));
    }
    log.entries().stream()
        .filter(entry -> entry.payload() instanceof Commands)
        .forEach(entry -> scratch.runOperation(entry.index(), entry.payload()));

    Term aboveOwn = TermBlocks.nextAfter(log.term());
    Term term = aboveOwn.isAfter(recovery.term()) ? aboveOwn : recovery.term();
    long index = log.lastIndex() + 1;
    scratch.runOperation(index, new Commands(term, List.of(command)));
    scratch.noteRecovery(recovery);
    List<Bytes> chunks = new ArrayList<>();
    scratch.takeSnapshot(index, chunk -> chunks.add((Bytes) chunk));

    ReplicaSetView view = log.replicaSetView();
    var voters = new RaftConfiguration(index, recovery.voters(), List.of(), List.of(), List.of());
    return SeededRaftLog.of(
        context.raftLogs(), view.group(), view.self(), index, term, term, voters, chunks);
  }
}
