package dev.keel.storage.journal;

import dev.keel.storage.format.ChunkWriter;

/** Something that the journal remembers. */
public sealed interface Entry permits LedgerWrite, Changes {
  int sizeBytes();

  void put(ChunkWriter out);
}
