package dev.keel.storage.sorted;

import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.Varint;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * For each sorted file, an upper bound on its bytes that belong to dead versions. It is kept apart
 * from the immutable {@link SortedFileSet}, so that a deletion costs only the files that it
 * touches.
 */
public final class DeadBytes {
  private final Map<Long, Long> bounds = new LinkedHashMap<>();

  /** The files whose bound is exact, since nothing in them has died since they were counted. */
  private final Set<Long> counted = new HashSet<>();

  long atMost(SortedFile file) {
    return bounds.getOrDefault(file.number(), 0L);
  }

  boolean isExact(SortedFile file) {
    return counted.contains(file.number());
  }

  void raise(SortedFile file, long bytes) {
    if (bytes > 0) {
      bounds.put(file.number(), Math.min(atMost(file) + bytes, file.bytes()));
      counted.remove(file.number());
    }
  }

  void setExact(SortedFile file, long bytes) {
    bounds.put(file.number(), bytes);
    counted.add(file.number());
  }

  void forget(SortedFile file) {
    bounds.remove(file.number());
    counted.remove(file.number());
  }

  public void put(ChunkWriter out) {
    out.putInt(bounds.size());
    bounds.forEach(
        (file, bytes) -> {
          Varint.put(out, file);
          Varint.put(out, bytes);
        });
  }

  public static DeadBytes get(ByteBuffer in) {
    DeadBytes deadBytes = new DeadBytes();
    for (int left = in.getInt(); left > 0; left--) {
      deadBytes.bounds.put(Varint.get(in), Varint.get(in));
    }
    return deadBytes;
  }
}
