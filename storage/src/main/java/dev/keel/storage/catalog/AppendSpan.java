package dev.keel.storage.catalog;

import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.Varint;
import java.nio.ByteBuffer;

/**
 * A range of this broker's append numbers, from {@code first} inclusive to {@code end} exclusive.
 * Appends to all segments share one counter, for the life of the disk.
 */
public record AppendSpan(long first, long end) {
  boolean overlaps(AppendSpan other) {
    return first < other.end && other.first < end;
  }

  public void put(ChunkWriter out) {
    Varint.put(out, first);
    Varint.put(out, end - first);
  }

  public static AppendSpan get(ByteBuffer in) {
    long first = Varint.get(in);
    return new AppendSpan(first, first + Varint.get(in));
  }
}
