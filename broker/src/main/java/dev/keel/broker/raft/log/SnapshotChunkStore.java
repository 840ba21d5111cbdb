package dev.keel.broker.raft.log;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.storage.RaftLogStore;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Stores a replica's snapshot chunks beside its Raft log, each once. A state machine gives the same
 * object again for a chunk that has not changed, so a snapshot writes only what has.
 */
final class SnapshotChunkStore {
  private final RaftLogStore raftLogs;
  private final VnodeId group;
  private final IdentityHashMap<Bytes, Long> numbers = new IdentityHashMap<>();

  /** The chunks of snapshots that are not in the Raft log yet, by the snapshot's index. */
  private final NavigableMap<Long, Set<Long>> arriving = new TreeMap<>();

  private long lastNumber;

  SnapshotChunkStore(RaftLogStore raftLogs, VnodeId group) {
    this.raftLogs = raftLogs;
    this.group = group;
    raftLogs
        .chunksOf(group)
        .forEach(
            (number, chunk) -> {
              numbers.put(chunk, number);
              lastNumber = Math.max(lastNumber, number);
            });
  }

  /** Writes a chunk as it arrives, so that installing a large snapshot is not one large write. */
  void receive(long index, Bytes chunk) {
    arriving.computeIfAbsent(index, absent -> new HashSet<>()).add(store(chunk));
  }

  /** The snapshot's chunks are deleted when the log is next replaced. */
  void abandon(long index) {
    arriving.remove(index);
  }

  /**
   * Makes these the chunks of the log's snapshot, and returns their numbers. The caller must
   * replace the log in the same turn.
   */
  List<Long> replace(long index, List<Bytes> chunks) {
    List<Long> current = chunks.stream().map(this::store).toList();
    arriving.headMap(index, true).clear();
    deleteAllBut(current);
    return current;
  }

  private long store(Bytes chunk) {
    return numbers.computeIfAbsent(
        chunk,
        absent -> {
          raftLogs.putChunk(group, ++lastNumber, chunk);
          return lastNumber;
        });
  }

  private void deleteAllBut(List<Long> needed) {
    Set<Long> unused = new TreeSet<>(numbers.values());
    needed.forEach(unused::remove);
    arriving.values().forEach(unused::removeAll);
    numbers.values().removeIf(unused::contains);
    unused.forEach(number -> raftLogs.deleteChunk(group, number));
  }
}
