package dev.keel.storage;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.storage.format.EditionId;
import dev.keel.storage.journal.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The newest batches, in memory. The oldest go first when there are too many, but none goes before
 * it is in a sorted file, so no read needs the journal.
 */
final class Tails {
  /** One edition's batches. The slots before {@code first} are empty, and are reclaimed in bulk. */
  private static final class Tail {
    final EditionId edition;
    final List<Batch> slots = new ArrayList<>(2);
    int first;

    Tail(EditionId edition) {
      this.edition = edition;
    }
  }

  private static final Batch GONE = new Batch(0, 0, 0, new ProducerId(0), 0, Bytes.EMPTY);

  private final long cacheBytes;
  private final Map<EditionId, Tail> tails = new HashMap<>();

  /** The tail of each batch, from the oldest batch to the newest. */
  private final Deque<Tail> byAge = new ArrayDeque<>();

  private long evictedAppends;
  private long sortedAppends;
  private long weightBytes;

  Tails(long cacheBytes, long sortedAppends) {
    this.cacheBytes = cacheBytes;
    this.evictedAppends = sortedAppends;
    this.sortedAppends = sortedAppends;
  }

  long weightBytes() {
    return weightBytes;
  }

  /** The edition's last batches, in order, valid until the next change. */
  List<Batch> of(EditionId edition) {
    Tail tail = tails.get(edition);
    return tail == null ? List.of() : tail.slots.subList(tail.first, tail.slots.size());
  }

  void add(EditionId edition, Change.Append append) {
    Tail tail = tails.computeIfAbsent(edition, Tail::new);
    tail.slots.add(append.batch());
    byAge.add(tail);
    weightBytes += append.weightBytes();
    evict();
  }

  void onSorted(long appends) {
    sortedAppends = appends;
    evict();
  }

  private void evict() {
    for (; weightBytes > cacheBytes && evictedAppends < sortedAppends; evictedAppends++) {
      Tail tail = byAge.remove();
      weightBytes -= Change.Append.weightOf(tail.slots.set(tail.first++, GONE));
      if (tail.first == tail.slots.size()) {
        tails.remove(tail.edition);
      } else if (tail.first > tail.slots.size() / 2) {
        tail.slots.subList(0, tail.first).clear();
        tail.first = 0;
      }
    }
  }
}
