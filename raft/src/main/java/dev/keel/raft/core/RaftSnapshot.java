package dev.keel.raft.core;

import static dev.keel.protocol.Invariant.check;

import dev.keel.common.Bytes;
import java.util.List;

/** The state after the committed entry at {@code index}, which has {@code term}. */
public record RaftSnapshot(
    long index, long term, RaftConfiguration configuration, List<Bytes> chunks) {
  public RaftSnapshot {
    check((index == 0) == chunks.isEmpty(), "a snapshot of any entry has at least one chunk");
  }

  /** Stands before the first entry of a log that has never been compacted. */
  public static RaftSnapshot empty(RaftConfiguration initial) {
    return new RaftSnapshot(0, 0, initial, List.of());
  }

  long bytes() {
    return chunks.stream().mapToLong(Bytes::length).sum();
  }
}
