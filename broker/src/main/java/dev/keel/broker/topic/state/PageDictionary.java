package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The disks and boots that a page names, and how many copies each disk has in it, while the page is
 * edited. Indexes never change, so the blocks that are not edited stay valid.
 */
final class PageDictionary {
  private final Map<Long, Integer> indexes = new HashMap<>();
  private long[] values;
  private long[] copies;

  PageDictionary(long[] values, long[] copies) {
    this.values = values.clone();
    this.copies = copies.clone();
    for (int i = 0; i < values.length; i++) {
      indexes.put(values[i], i);
    }
  }

  int indexOf(long value) {
    int size = indexes.size();
    Integer known = indexes.putIfAbsent(value, size);
    if (known != null) {
      return known;
    }
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size + 4);
      copies = Arrays.copyOf(copies, values.length);
    }
    values[size] = value;
    return size;
  }

  void countCopies(List<SealedSegment> segments, int change) {
    for (SealedSegment segment : segments) {
      for (DiskId disk : segment.replicas()) {
        int index = indexOf(disk.value());
        copies[index] += change;
      }
    }
  }

  long[] values() {
    return Arrays.copyOf(values, indexes.size());
  }

  long[] copies() {
    return Arrays.copyOf(copies, indexes.size());
  }
}
