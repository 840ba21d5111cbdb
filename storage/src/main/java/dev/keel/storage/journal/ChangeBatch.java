package dev.keel.storage.journal;

import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.WriteBuffer;

/**
 * One turn's segment changes, as a range of the write buffer. The journal writes the same bytes.
 *
 * @param to the address after the last of them
 * @param appendedBytes how much of that is appends
 * @param keepableBytes how much of that is batches that look worth keeping in the journal's file
 * @param deletes whether any of them deletes a copy
 */
public record ChangeBatch(
    WriteBuffer writeBuffer,
    long from,
    long to,
    long appendedBytes,
    long keepableBytes,
    boolean deletes)
    implements JournalEntry {
  @Override
  public int sizeBytes() {
    return Math.toIntExact(to - from);
  }

  @Override
  public void put(ChunkWriter out) {
    writeBuffer.copyTo(out, from, sizeBytes());
  }
}
