package dev.keel.raft.core;

import static dev.keel.protocol.Invariant.check;

import java.util.ArrayList;
import java.util.List;

/**
 * A replica's log in memory: its latest snapshot, the entries after it, and perhaps some before.
 */
final class RaftLog {
  private final List<LogEntry> entries = new ArrayList<>();

  /** The snapshot's configuration, and then that of each later change. */
  private final List<RaftConfiguration> configurations = new ArrayList<>();

  private RaftSnapshot snapshot;

  /** The entry just before {@link #entries}. It is never after the snapshot's. */
  private long baseIndex;

  private long baseTerm;

  RaftLog(RaftSnapshot snapshot, List<LogEntry> after) {
    reset(snapshot);
    after.forEach(this::append);
  }

  RaftSnapshot snapshot() {
    return snapshot;
  }

  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return baseIndex + entries.size();
  }

  long lastTerm() {
    return termAt(lastIndex());
  }

  long termAt(long index) {
    return index == baseIndex ? baseTerm : entry(index).term();
  }

  LogEntry entry(long index) {
    return entries.get(countUpTo(index) - 1);
  }

  /** The entries after {@code afterIndex}, up to and including {@code lastIndex}. */
  List<LogEntry> between(long afterIndex, long lastIndex) {
    return afterIndex == lastIndex
        ? List.of()
        : List.copyOf(entries.subList(countUpTo(afterIndex), countUpTo(lastIndex)));
  }

  boolean has(long index, long term) {
    return index >= baseIndex && index <= lastIndex() && termAt(index) == term;
  }

  /** Positive if this log is more up to date than one that ends so, and zero if they end alike. */
  int compareWith(long otherLastIndex, long otherLastTerm) {
    return lastTerm() != otherLastTerm
        ? Long.compare(lastTerm(), otherLastTerm)
        : Long.compare(lastIndex(), otherLastIndex);
  }

  /**
   * The last index at which this log may match one that has {@code term} at {@code index}. It is
   * below {@link #baseIndex} if no entry that is still here can.
   */
  long lastPossibleMatch(long index, long term) {
    long candidate = Math.min(index, lastIndex());
    while (candidate >= baseIndex && termAt(candidate) > term) {
      candidate--;
    }
    return candidate;
  }

  RaftConfiguration configuration() {
    return configurations.getLast();
  }

  /** For the snapshot's index, or a later one. */
  RaftConfiguration configurationAt(long index) {
    int position = configurations.size() - 1;
    while (configurations.get(position).index() > index) {
      position--;
    }
    return configurations.get(position);
  }

  void append(LogEntry entry) {
    check(entry.index() == lastIndex() + 1, "a Raft log has no gaps");
    check(entry.term() >= lastTerm(), "the terms of a Raft log never fall");
    entries.add(entry.detached());
    if (entry.payload() instanceof RaftEntryPayload.MembershipChange change) {
      check(change.after().index() == entry.index(), "a configuration has its entry's index");
      configurations.add(change.after());
    }
  }

  void truncateFrom(long firstIndex) {
    entries.subList(countUpTo(firstIndex - 1), entries.size()).clear();
    configurations.removeIf(configuration -> configuration.index() >= firstIndex);
  }

  /** Takes a snapshot of this log's own entries, and drops those up to {@code lastUnneeded}. */
  void compact(RaftSnapshot taken, long lastUnneeded) {
    snapshot = taken;
    configurations.removeIf(configuration -> configuration.index() < taken.configuration().index());
    baseTerm = termAt(lastUnneeded);
    entries.subList(0, countUpTo(lastUnneeded)).clear();
    baseIndex = lastUnneeded;
  }

  /** Replaces the whole log. */
  void install(RaftSnapshot received) {
    reset(received);
  }

  private void reset(RaftSnapshot start) {
    snapshot = start;
    baseIndex = start.index();
    baseTerm = start.term();
    entries.clear();
    configurations.clear();
    configurations.add(start.configuration());
  }

  private int countUpTo(long index) {
    return Math.toIntExact(index - baseIndex);
  }
}
