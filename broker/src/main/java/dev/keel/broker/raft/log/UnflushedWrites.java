package dev.keel.broker.raft.log;

import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.storage.RaftLogStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One group's writes that are not yet durable, and the messages that wait for them. */
public final class UnflushedWrites {
  /** Stands for a write on which the whole log depends, such as a vote or a snapshot. */
  static final long WHOLE_LOG = 0;

  /** Behind a stuck disk the rest are dropped, which Raft allows of any message. */
  private static final int MAX_HELD = 1024;

  private record Write(long firstIndex, long sinceMillis, List<Runnable> held) {}

  private final RaftLogStore raftLogs;
  private final PauseExcludingClock clock;
  private final Deque<Write> writes = new ArrayDeque<>();
  private int heldCount;

  public UnflushedWrites(RaftLogStore raftLogs, PauseExcludingClock clock) {
    this.raftLogs = raftLogs;
    this.clock = clock;
  }

  /** Tracks a write, just made, that changes the log from {@code firstIndex} on. */
  void wrote(long firstIndex) {
    writes.add(new Write(firstIndex, clock.millis(), new ArrayList<>()));
    raftLogs.afterFlush(this::flushed);
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  /** How long the oldest write has waited, to the clock's tick. */
  public long ageMillis() {
    return writes.isEmpty() ? 0 : clock.millis() - writes.element().sinceMillis();
  }

  /** How long the write of the entry at {@code index} has waited. */
  public long ageMillis(long index) {
    Write write = lastWriteUpTo(index);
    return write == null ? 0 : clock.millis() - write.sinceMillis();
  }

  /**
   * Defers {@code release} until the log is durable up to {@code index}. Returns false, and runs
   * nothing, if it is durable now.
   */
  public boolean hold(long index, Runnable release) {
    Write write = lastWriteUpTo(index);
    if (write != null && heldCount < MAX_HELD) {
      heldCount++;
      write.held().add(release);
    }
    return write != null;
  }

  private @Nullable Write lastWriteUpTo(long index) {
    for (Write write : writes.reversed()) {
      if (write.firstIndex() <= index) {
        return write;
      }
    }
    return null;
  }

  private void flushed() {
    List<Runnable> held = writes.remove().held();
    heldCount -= held.size();
    held.forEach(Runnable::run);
  }
}
