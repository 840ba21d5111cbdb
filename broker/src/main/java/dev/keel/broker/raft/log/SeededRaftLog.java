package dev.keel.broker.raft.log;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Term;
import dev.keel.raft.core.Admission;
import dev.keel.raft.core.HardState;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftSnapshot;
import dev.keel.raft.core.StoredLog;
import java.util.List;

/** The Raft log of a group that begins with a state, and not empty: one snapshot, at index 1. */
public final class SeededRaftLog {
  public static final long INDEX = 1;

  private SeededRaftLog() {}

  /** The replica begins in {@code term}, and the snapshot has {@code logTerm}. */
  public static StoredLog of(
      ReplicaSet replicaSet,
      Term term,
      Term logTerm,
      List<Admission> admissions,
      List<Bytes> chunks) {
    var voters = RaftConfiguration.of(replicaSet.initialReplicas(), admissions);
    return new StoredLog(
        HardState.initial(term.value()),
        new RaftSnapshot(INDEX, logTerm.value(), voters, chunks),
        List.of());
  }
}
