package dev.keel.raft.core;

import static dev.keel.protocol.Invariant.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** A replica's writes that are not yet durable, and what waits for them. */
final class WriteQueue {
  private static final class Unflushed {
    final long sinceMillis;
    final List<Runnable> waiting = new ArrayList<>();

    /** How much of the log, as it is now, is durable once this write is. */
    long lastIndex;

    Unflushed(long sinceMillis, long lastIndex) {
      this.sinceMillis = sinceMillis;
      this.lastIndex = lastIndex;
    }
  }

  private final List<LogWrite> untaken = new ArrayList<>();
  private final Deque<Unflushed> unflushed = new ArrayDeque<>();
  private long flushedIndex;

  WriteQueue(long flushedIndex) {
    this.flushedIndex = flushedIndex;
  }

  /** Queues a write, after which the log ends at {@code lastIndex}. */
  void add(LogWrite write, long lastIndex, long nowMillis) {
    untaken.add(write);
    unflushed.add(new Unflushed(nowMillis, lastIndex));
  }

  /** What has been written beyond {@code index} is no longer part of the log. */
  void discardAfter(long index) {
    flushedIndex = Math.min(flushedIndex, index);
    unflushed.forEach(write -> write.lastIndex = Math.min(write.lastIndex, index));
  }

  List<LogWrite> take() {
    List<LogWrite> taken = List.copyOf(untaken);
    untaken.clear();
    return taken;
  }

  void persisted(int count) {
    check(count <= unflushed.size() - untaken.size(), "only a write that was taken is persisted");
    for (int i = 0; i < count; i++) {
      Unflushed write = unflushed.remove();
      flushedIndex = write.lastIndex;
      write.waiting.forEach(Runnable::run);
    }
  }

  /** Runs {@code task} once all writes so far are durable, which may be now. */
  void afterFlush(Runnable task) {
    if (unflushed.isEmpty()) {
      task.run();
    } else {
      unflushed.getLast().waiting.add(task);
    }
  }

  long flushedIndex() {
    return flushedIndex;
  }

  boolean isEmpty() {
    return unflushed.isEmpty();
  }

  /** How long the oldest write that reaches {@code index} has waited, or zero if there is none. */
  long ageMillis(long index, long nowMillis) {
    for (Unflushed write : unflushed) {
      if (write.lastIndex >= index) {
        return nowMillis - write.sinceMillis;
      }
    }
    return 0;
  }
}
