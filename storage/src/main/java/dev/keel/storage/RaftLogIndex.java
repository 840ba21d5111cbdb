package dev.keel.storage;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.storage.journal.JournalFileStart;
import dev.keel.storage.journal.RaftLogWrite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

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
  private final SequencedMap<VnodeId, LogExtent> logs = new LinkedHashMap<>();

  private long bytes;
  private long baseBytes;
  private long largestBytes;

  void track(RaftLogWrite write, JournalFileStart file) {
    LogExtent replaced = write.replaces() ? logs.remove(write.group()) : null;
    if (replaced != null) {
      bytes -= replaced.bytes;
      baseBytes -= replaced.baseBytes;
      largestBytes = logs.values().stream().mapToLong(each -> each.bytes).max().orElse(0);
    }
    if (!write.records().isEmpty()) {
      int size = write.sizeBytes();
      long base = write.replaces() ? size : 0;
      LogExtent log = logs.computeIfAbsent(write.group(), absent -> new LogExtent(file, base));
      log.bytes += size;
      largestBytes = Math.max(largestBytes, log.bytes);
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

  /** The oldest of the Raft logs that begin below a file, until they make up {@code stepBytes}. */
  List<VnodeId> nextToRewrite(long belowFile, long stepBytes) {
    List<VnodeId> next = new ArrayList<>();
    long chosenBytes = 0;
    for (Map.Entry<VnodeId, LogExtent> entry : logs.entrySet()) {
      LogExtent log = entry.getValue();
      if (log.start.number() >= belowFile || chosenBytes >= stepBytes) {
        break;
      }
      next.add(entry.getKey());
      chosenBytes += log.bytes;
    }
    return next;
  }
}
