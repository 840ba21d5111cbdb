package dev.keel.storage.journal;

import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.ChunkWriter;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The header of a journal unit. It begins with the file's salt, a random number, so that neither
 * stale data in a recycled file nor the contents of a record can pass for a unit.
 *
 * @param flushedUnits how many units had been flushed when this one was written
 * @param bodyBytes the length of the chunk that holds the entries
 */
record JournalUnitHeader(long number, long flushedUnits, int bodyBytes) {
  static final int BYTES = 3 * Long.BYTES + Integer.BYTES + ChunkWriter.CHECKSUM_BYTES;

  /** What a unit's body begins with. It is not the salt, so that no body can pass for a header. */
  static long bodySalt(long salt) {
    return ~salt;
  }

  static Optional<JournalUnitHeader> find(ByteBuffer file, int offset, long salt) {
    if (offset > file.limit() - BYTES || file.getLong(offset) != salt) {
      return Optional.empty();
    }
    return ChunkReader.find(file, offset, BYTES)
        .map(chunk -> chunk.position(Long.BYTES))
        .map(chunk -> new JournalUnitHeader(chunk.getLong(), chunk.getLong(), chunk.getInt()));
  }

  void put(ChunkWriter out, long salt) {
    out.putLong(salt);
    out.putLong(number);
    out.putLong(flushedUnits);
    out.putInt(bodyBytes);
    out.endChunk();
  }
}
