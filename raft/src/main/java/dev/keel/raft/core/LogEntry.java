package dev.keel.raft.core;

import static dev.keel.protocol.Invariant.check;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Term;
import java.util.List;

/** One entry of a Raft log. Indexes begin at 1. */
public record LogEntry(long index, long term, RaftEntryPayload payload) {
  private static final int OVERHEAD_BYTES = 64;

  public LogEntry {
    check(
        !(payload instanceof RaftEntryPayload.Commands commands)
            || commands.encoded().isEmpty()
            || commands.term().value() == term,
        "a command enters the log in the term that proposed it");
  }

  /** About what it costs to keep or to send. */
  long bytes() {
    return OVERHEAD_BYTES + payload.bytes();
  }

  /** The same entry, sharing no memory with the frame or file that it was read from. */
  LogEntry detached() {
    return payload instanceof RaftEntryPayload.Commands(Term proposedIn, List<Bytes> encoded)
        ? new LogEntry(
            index, term, new RaftEntryPayload.Commands(proposedIn, new PackedCommands(encoded)))
        : this;
  }
}
