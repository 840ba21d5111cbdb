package dev.keel.broker.raft.log;

import dev.keel.broker.raft.log.RaftLogRecord.Entry;
import dev.keel.broker.raft.log.RaftLogRecord.TermAndVote;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.LogWrite;
import dev.keel.raft.core.RaftSnapshot;
import dev.keel.raft.core.StoredLog;
import dev.keel.storage.RaftLogStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Stores one replica's writes as records of a {@link RaftLogStore}.
 *
 * <p>Snapshot chunks lie beside the log, each once. A state machine gives the same object again for
 * a chunk that has not changed, so a snapshot writes only what has. A snapshot counts whole or not
 * at all, when the log is replaced with one that names its chunks.
 */
public final class RaftLogWriter {
  private final RaftLogStore raftLogs;
  private final VnodeId group;
  private final ReplicaIncarnation owner;
  private final IdentityHashMap<Bytes, Long> chunkNumbers = new IdentityHashMap<>();

  /** The chunks of a snapshot that is still arriving. */
  private final Set<Long> staged = new HashSet<>();

  private long lastChunkNumber;

  public RaftLogWriter(RaftLogStore raftLogs, VnodeId group, ReplicaIncarnation owner) {
    this.raftLogs = raftLogs;
    this.group = group;
    this.owner = owner;
    raftLogs
        .chunksOf(group)
        .forEach(
            (number, chunk) -> {
              chunkNumbers.put(chunk, number);
              lastChunkNumber = Math.max(lastChunkNumber, number);
            });
  }

  public void write(LogWrite write) {
    switch (write) {
      case LogWrite.SetState(var state) -> append(TermAndVote.of(state));
      case LogWrite.Truncate(long firstIndex) -> append(new RaftLogRecord.Truncated(firstIndex));
      case LogWrite.Replace(var log) -> replace(log);
      case LogWrite.Append(var entry) -> {
        staged.clear();
        append(Entry.of(entry));
      }
      case LogWrite.StageChunk(int number, Bytes chunk) -> {
        if (number == 0) {
          staged.clear();
        }
        staged.add(store(chunk));
      }
    }
  }

  /** Replaces the whole log with the fewest records that say this, and returns them. */
  public List<Bytes> replace(StoredLog log) {
    RaftSnapshot snapshot = log.snapshot();
    List<Long> chunks = snapshot.chunks().stream().map(this::store).toList();
    deleteChunksExcept(chunks);
    List<RaftLogRecord> records = new ArrayList<>();
    records.add(new RaftLogRecord.Opened(owner));
    records.add(TermAndVote.of(log.state()));
    if (snapshot.index() > 0) {
      records.add(
          new RaftLogRecord.Snapshot(
              snapshot.index(), snapshot.term(), snapshot.configuration(), chunks));
    }
    log.entries().forEach(entry -> records.add(Entry.of(entry)));
    List<Bytes> encoded = records.stream().map(RaftLogRecord.CODEC::encode).toList();
    raftLogs.replace(group, encoded);
    return encoded;
  }

  private void append(RaftLogRecord record) {
    raftLogs.append(group, RaftLogRecord.CODEC.encode(record));
  }

  private long store(Bytes chunk) {
    return chunkNumbers.computeIfAbsent(
        chunk,
        absent -> {
          raftLogs.putChunk(group, ++lastChunkNumber, chunk);
          return lastChunkNumber;
        });
  }

  private void deleteChunksExcept(List<Long> needed) {
    needed.forEach(staged::remove);
    Set<Long> unused = new TreeSet<>(chunkNumbers.values());
    needed.forEach(unused::remove);
    unused.removeAll(staged);
    chunkNumbers.values().removeIf(unused::contains);
    unused.forEach(number -> raftLogs.deleteChunk(group, number));
  }
}
