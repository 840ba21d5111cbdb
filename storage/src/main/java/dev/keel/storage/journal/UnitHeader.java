package dev.keel.storage.journal;

import dev.keel.storage.format.FrameWriter;
import dev.keel.storage.format.Frames;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The frame before each unit's entries. Both frames begin with the file's salt, a random number, so
 * that neither the leftovers in a reused file nor the contents of a record can pass for a unit.
 *
 * @param flushedUnits how many units had been flushed when this one was written
 * @param bodyBytes the length of the frame that holds the entries
 */
record UnitHeader(long number, long flushedUnits, int bodyBytes) {
  static final int BYTES = 3 * Long.BYTES + Integer.BYTES + FrameWriter.CHECKSUM_BYTES;

  static Optional<UnitHeader> find(ByteBuffer file, int offset, long salt) {
    if (offset > file.limit() - BYTES || file.getLong(offset) != salt) {
      return Optional.empty();
    }
    return Frames.find(file, offset, BYTES)
        .map(frame -> frame.position(Long.BYTES))
        .map(frame -> new UnitHeader(frame.getLong(), frame.getLong(), frame.getInt()));
  }

  void put(FrameWriter out, long salt) {
    out.putLong(salt);
    out.putLong(number);
    out.putLong(flushedUnits);
    out.putInt(bodyBytes);
    out.endFrame();
  }
}
