package dev.keel.broker.raft.node;

import dev.keel.broker.raft.log.RaftLogRecovery;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaRecovery;
import dev.keel.protocol.cluster.Term;
import dev.keel.raft.core.HardState;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftEntryPayload.Commands;
import dev.keel.raft.core.RaftSnapshot;
import dev.keel.raft.core.StoredLog;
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
    List<Bytes> chunks = log.stored().snapshot().chunks();
    return chunks.isEmpty()
        ? log.stored().state().term() >= recovery.term().value()
        : EntryApplier.headerOf(chunks).recoveryEpoch() >= recovery.epoch();
  }

  /**
   * The survivor keeps the admission that its log names, and no later one. So a copy of its disk
   * from before the recovery, which would force the voters again, does not count.
   */
  public static StoredLog force(
      StoredLog log, ReplicaRecovery recovery, EntryApplier<?, ?> scratch, Bytes command) {
    if (log.snapshot().index() > 0) {
      scratch.installSnapshot(log.snapshot().chunks());
    }
    log.entries().forEach(entry -> scratch.apply(entry.payload()));
    Term aboveOwn = new Term(log.state().term()).afterRecovery();
    Term term = aboveOwn.isAfter(recovery.term()) ? aboveOwn : recovery.term();
    scratch.apply(new Commands(term, List.of(command)));
    scratch.noteRecovery(recovery);
    var voters = RaftConfiguration.of(recovery.voters(), log.configuration().admissions());
    return new StoredLog(
        HardState.initial(term.value()),
        new RaftSnapshot(log.lastIndex() + 1, term.value(), voters, scratch.takeSnapshot()),
        List.of());
  }
}
