package dev.keel.storage;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.storage.journal.JournalFileStart;
import dev.keel.storage.journal.RaftLogKey;
import dev.keel.storage.journal.RaftLogWrite;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/** Tracks the size of each Raft log, and the journal file in which it begins. */
final class RaftLogIndex {
  private static final class LogExtent {
    final JournalFileStart start;
    final long baseBytes;
    long bytes;

    LogExtent(JournalFileStart start, long baseBytes) {
      this.start = start;
      this.baseBytes = baseBytes;
    }
  }

  /** Oldest first, since a Raft log that is replaced goes to the end. */
  private final SequencedMap<RaftLogKey, LogExtent> logs = new LinkedHashMap<>();

  /** Each group's log and chunks together. */
  private final Map<VnodeId, Long> groupBytes = new HashMap<>();

  private long bytes;
  private long baseBytes;
  private long largestBytes;

  void track(RaftLogWrite write, JournalFileStart file) {
    LogExtent replaced = write.replaces() ? logs.remove(write.key()) : null;
    if (replaced != null) {
      bytes -= replaced.bytes;
      baseBytes -= replaced.baseBytes;
      groupBytes.merge(write.key().group(), -replaced.bytes, Long::sum);
      largestBytes = Collections.max(groupBytes.values());
    }
    if (!write.records().isEmpty()) {
      int size = write.sizeBytes();
      long base = write.replaces() ? size : 0;
      LogExtent log = logs.computeIfAbsent(write.key(), absent -> new LogExtent(file, base));
      log.bytes += size;
      largestBytes =
          Math.max(largestBytes, groupBytes.merge(write.key().group(), (long) size, Long::sum));
      bytes += size;
      baseBytes += base;
    }
  }

  /** The most that replacing every Raft log is expected to write. */
  long bytes() {
    return bytes;
  }

  long largestBytes() {
    return largestBytes;
  }

  /** What the Raft logs held when each was last replaced, which is mostly its snapshot. */
  long baseBytes() {
    return baseBytes;
  }

  Optional<JournalFileStart> oldestStart() {
    return Optional.ofNullable(logs.firstEntry()).map(oldest -> oldest.getValue().start);
  }

  /**
   * The oldest of the Raft logs that begin below a file, until they make up {@code stepBytes}. A
   * group's log comes before its chunks: it may be rewritten as a snapshot, which replaces them,
   * and a full disk has no space for both.
   */
  List<RaftLogKey> nextToRewrite(long belowFile, long stepBytes) {
    Set<RaftLogKey> next = new LinkedHashSet<>();
    long chosenBytes = 0;
    for (Map.Entry<RaftLogKey, LogExtent> entry : logs.entrySet()) {
      if (entry.getValue().start.number() >= belowFile || chosenBytes >= stepBytes) {
        break;
      }
      for (RaftLogKey key : List.of(RaftLogKey.logOf(entry.getKey().group()), entry.getKey())) {
        LogExtent log = logs.get(key);
        if (log != null && log.start.number() < belowFile && next.add(key)) {
          chosenBytes += log.bytes;
        }
      }
    }
    return List.copyOf(next);
  }
}
