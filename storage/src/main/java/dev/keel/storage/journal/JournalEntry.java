package dev.keel.storage.journal;

import dev.keel.storage.format.ChunkWriter;

/** One item of a journal unit: a Raft log write, or a batch of segment changes. */
public sealed interface JournalEntry permits RaftLogWrite, ChangeBatch {
  int sizeBytes();

  void put(ChunkWriter out);
}
