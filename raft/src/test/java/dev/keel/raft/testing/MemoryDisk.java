package dev.keel.raft.testing;

import dev.keel.raft.core.HardState;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.LogWrite;
import dev.keel.raft.core.RaftSnapshot;
import dev.keel.raft.core.StoredLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** A replica's disk: the log that is durable, and the writes that a crash may lose. */
public final class MemoryDisk {
  private final Queue<LogWrite> unflushed = new ArrayDeque<>();
  private final List<LogEntry> entries = new ArrayList<>();
  private HardState state;
  private RaftSnapshot snapshot;

  public MemoryDisk(StoredLog log) {
    replace(log);
  }

  public void write(List<LogWrite> writes) {
    unflushed.addAll(writes);
  }

  public int unflushedCount() {
    return unflushed.size();
  }

  public void flush(int count) {
    for (int i = 0; i < count; i++) {
      switch (unflushed.remove()) {
        case LogWrite.SetState write -> state = write.state();
        case LogWrite.Append write -> entries.add(write.entry());
        case LogWrite.Truncate write ->
            entries.removeIf(entry -> entry.index() >= write.firstIndex());
        case LogWrite.Replace write -> replace(write.log());
        case LogWrite.StageChunk unused -> {}
      }
    }
  }

  public StoredLog durable() {
    return new StoredLog(state, snapshot, List.copyOf(entries));
  }

  private void replace(StoredLog log) {
    state = log.state();
    snapshot = log.snapshot();
    entries.clear();
    entries.addAll(log.entries());
  }
}
