package dev.keel.storage.catalog;

import dev.keel.protocol.segment.ProducerId;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.Varint;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Each producer's last sequence number in a copy, in the order in which they first wrote. */
final class LastSequences {
  /**
   * Up to this many producers there is no index, which would take four times the memory of the
   * pairs. A quiet copy may have the 64 producers that it remembers after they have gone.
   */
  private static final int MAX_LINEAR_SEARCH = 96;

  private static final long[] NONE = {};

  /** Each producer, followed by its sequence number. */
  private long[] pairs = NONE;

  private int size;
  private @Nullable Map<Long, Integer> indexByProducer;

  void put(long producer, long sequence) {
    int place = indexOf(producer);
    if (place == size) {
      add(producer);
    }
    pairs[2 * place + 1] = sequence;
  }

  void clear() {
    pairs = NONE;
    size = 0;
    indexByProducer = null;
  }

  Map<ProducerId, Long> toMap() {
    Map<ProducerId, Long> map = new LinkedHashMap<>();
    for (int place = 0; place < size; place++) {
      map.put(new ProducerId(pairs[2 * place]), pairs[2 * place + 1]);
    }
    return map;
  }

  void writeTo(ChunkWriter out) {
    Varint.put(out, size);
    for (int index = 0; index < 2 * size; index++) {
      out.putLong(pairs[index]);
    }
  }

  void readFrom(ByteBuffer in) {
    for (int left = Varint.getInt(in); left > 0; left--) {
      put(in.getLong(), in.getLong());
    }
  }

  /** The size, if the producer is new. */
  private int indexOf(long producer) {
    if (indexByProducer != null) {
      return indexByProducer.getOrDefault(producer, size);
    }
    int place = 0;
    while (place < size && pairs[2 * place] != producer) {
      place++;
    }
    return place;
  }

  private void add(long producer) {
    if (pairs.length == 2 * size) {
      pairs = Arrays.copyOf(pairs, Math.max(2, 4 * size));
    }
    pairs[2 * size++] = producer;
    if (size > MAX_LINEAR_SEARCH) {
      indexByProducer = indexByProducer == null ? new HashMap<>() : indexByProducer;
      for (int place = indexByProducer.size(); place < size; place++) {
        indexByProducer.put(pairs[2 * place], place);
      }
    }
  }
}
