package dev.keel.storage;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.storage.journal.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The newest batches, in memory. The oldest go first when there are too many, but none goes before
 * it is in a sorted file, so the journal is only ever read by a recovery.
 */
final class Tails {
  /** One segment's batches. The slots before {@code first} are empty, and are reclaimed in bulk. */
  private static final class Tail {
    final List<Batch> slots = new ArrayList<>(2);
    int first;
  }

  private static final Batch GONE = new Batch(0, 0, 0, new ProducerId(0), 0, Bytes.EMPTY);

  private final long cacheBytes;
  private final Map<SegmentId, Tail> tails = new HashMap<>();
  private final Deque<Change.Append> byAge = new ArrayDeque<>();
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

  /** The segment's last batches, in order, valid until the next change. */
  List<Batch> of(SegmentId segment) {
    Tail tail = tails.get(segment);
    return tail == null ? List.of() : tail.slots.subList(tail.first, tail.slots.size());
  }

  void add(Change.Append append) {
    tails.computeIfAbsent(append.segment(), absent -> new Tail()).slots.add(append.batch());
    byAge.add(append);
    weightBytes += append.weightBytes();
    evict();
  }

  void onSorted(long appends) {
    sortedAppends = appends;
    evict();
  }

  private void evict() {
    for (; weightBytes > cacheBytes && evictedAppends < sortedAppends; evictedAppends++) {
      Change.Append oldest = byAge.remove();
      weightBytes -= oldest.weightBytes();
      Tail tail = requireNonNull(tails.get(oldest.segment()));
      tail.slots.set(tail.first++, GONE);
      if (tail.first == tail.slots.size()) {
        tails.remove(oldest.segment());
      } else if (tail.first > tail.slots.size() / 2) {
        tail.slots.subList(0, tail.first).clear();
        tail.first = 0;
      }
    }
  }
}
