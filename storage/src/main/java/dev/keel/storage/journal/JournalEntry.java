package dev.keel.storage.journal;

import dev.keel.storage.format.ChunkWriter;

/** One item of a journal unit: a Raft log write, a batch of segment changes, or padding. */
public sealed interface JournalEntry permits RaftLogWrite, ChangeBatch, JournalPadding {
  int sizeBytes();

  void put(ChunkWriter out);
}
