package dev.keel.broker.raft;

import dev.keel.storage.Ledgers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** One group's writes that are not yet durable, and the messages that wait for them. */
final class Unflushed {
  /** Stands for a write on which the whole log depends, such as a vote or a snapshot. */
  static final long WHOLE_LOG = 0;

  /** Behind a stuck disk the rest are dropped, which Raft allows of any message. */
  private static final int MAX_HELD = 1024;

  private record Write(long firstIndex, long sinceMillis, List<Runnable> held) {}

  private final Ledgers ledgers;
  private final AwakeClock clock;
  private final Deque<Write> writes = new ArrayDeque<>();
  private int heldCount;

  Unflushed(Ledgers ledgers, AwakeClock clock) {
    this.ledgers = ledgers;
    this.clock = clock;
  }

  /** Notes a write, just made, that changes the log from {@code firstIndex} on. */
  void wrote(long firstIndex) {
    writes.add(new Write(firstIndex, clock.millis(), new ArrayList<>()));
    ledgers.afterFlush(this::flushed);
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  /** How long the oldest write has waited, to the clock's tick. */
  long ageMillis() {
    return writes.isEmpty() ? 0 : clock.millis() - writes.element().sinceMillis();
  }

  /** Keeps {@code release} until the log is durable up to {@code index}, or says that it is now. */
  boolean hold(long index, Runnable release) {
    for (Write write : writes.reversed()) {
      if (write.firstIndex() <= index) {
        if (heldCount < MAX_HELD) {
          heldCount++;
          write.held().add(release);
        }
        return true;
      }
    }
    return false;
  }

  private void flushed() {
    List<Runnable> held = writes.remove().held();
    heldCount -= held.size();
    held.forEach(Runnable::run);
  }
}
