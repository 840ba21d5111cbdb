package dev.keel.raft.core;

import dev.keel.common.Bytes;

/**
 * A change to a {@link StoredLog}. Each survives a crash whole, and never without the earlier ones.
 */
public sealed interface LogWrite {
  record SetState(HardState state) implements LogWrite {}

  record Append(LogEntry entry) implements LogWrite {}

  /** The entries from {@code firstIndex} on never committed, and go. */
  record Truncate(long firstIndex) implements LogWrite {}

  /**
   * A chunk of a snapshot that is still arriving. It changes nothing yet, but a store that writes
   * it now has less to write for the {@link Replace} that follows the last. Chunk zero ends any
   * earlier transfer.
   */
  record StageChunk(int number, Bytes chunk) implements LogWrite {}

  record Replace(StoredLog log) implements LogWrite {}
}
