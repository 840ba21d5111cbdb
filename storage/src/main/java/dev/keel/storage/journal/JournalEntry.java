package dev.keel.storage.journal;

import dev.keel.storage.format.ChunkWriter;

/** Something that the journal remembers. */
public sealed interface JournalEntry permits RaftLogWrite, ChangeBatch {
  int sizeBytes();

  void put(ChunkWriter out);
}
