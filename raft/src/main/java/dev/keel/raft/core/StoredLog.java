package dev.keel.raft.core;

import java.util.List;

/**
 * All that a replica has on its disk.
 *
 * @param entries those after the snapshot
 */
public record StoredLog(HardState state, RaftSnapshot snapshot, List<LogEntry> entries) {
  public static StoredLog empty(RaftConfiguration initial) {
    return new StoredLog(HardState.initial(0), RaftSnapshot.empty(initial), List.of());
  }

  public long lastIndex() {
    return snapshot.index() + entries.size();
  }

  /** By the latest change, committed or not. */
  public RaftConfiguration configuration() {
    return new RaftLog(snapshot, entries).configuration();
  }
}
