package dev.keel.storage.journal;

import dev.keel.storage.format.ChunkWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A list of journal entries that survives a crash atomically, with its file and sequence number.
 */
public record JournalUnit(JournalFileStart file, long number, List<JournalEntry> entries) {
  /** The length of the chunk that holds the salt and the entries. */
  int bodyBytes() {
    int bytes = Long.BYTES + ChunkWriter.CHECKSUM_BYTES;
    for (JournalEntry entry : entries) {
      bytes = Math.addExact(bytes, entry.sizeBytes());
    }
    return bytes;
  }

  JournalUnit with(JournalEntry last) {
    List<JournalEntry> all = new ArrayList<>(entries);
    all.add(last);
    return new JournalUnit(file, number, all);
  }
}
