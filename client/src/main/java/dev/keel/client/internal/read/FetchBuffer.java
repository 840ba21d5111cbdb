package dev.keel.client.internal.read;

import dev.keel.client.ReadRecord;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The batches that have been fetched and not yet polled, and each topic's consumed position. A
 * batch moves the cursor only when it is polled.
 */
final class FetchBuffer {
  /**
   * No further delivery is taken once there is this much, so a poll's answer has a bounded size.
   */
  private static final int TAKE_BYTES = 4 << 20;

  /** About what a header takes once it is decoded, beyond its text. */
  private static final int HEADER_BYTES = 128;

  private final Map<TopicId, TopicFetcher> fetchers = new LinkedHashMap<>();

  /** The positions that replaced fetchers had reached. */
  private final Map<TopicId, StepFunction> replacedPositions = new HashMap<>();

  /**
   * A fast path: most consumers read one topic, and a map traversal would dominate a delivery's
   * cost.
   */
  private @Nullable TopicFetcher onlyFetcher;

  private @Nullable FetchedBatch first;
  private @Nullable FetchedBatch last;
  private long records;

  long records() {
    return records;
  }

  List<TopicFetcher> fetchers() {
    return onlyFetcher != null ? List.of(onlyFetcher) : List.copyOf(fetchers.values());
  }

  @Nullable ConsumedPosition consumedPosition(TopicId topic) {
    TopicFetcher fetcher = fetchers.get(topic);
    return fetcher == null ? null : fetcher.consumedPosition();
  }

  Map<TopicId, StepFunction> positions() {
    if (onlyFetcher != null) {
      return Map.of(onlyFetcher.id(), onlyFetcher.consumedPosition().positions());
    }
    Map<TopicId, StepFunction> positions = new LinkedHashMap<>();
    fetchers.forEach((id, fetcher) -> positions.put(id, fetcher.consumedPosition().positions()));
    return Collections.unmodifiableMap(positions);
  }

  /**
   * Whether each key has stood at least this far on, at some time since the last {@link #clear}.
   */
  boolean hasReached(TopicId topic, StepFunction positions) {
    ConsumedPosition now =
        onlyFetcher != null && onlyFetcher.id().equals(topic)
            ? onlyFetcher.consumedPosition()
            : consumedPosition(topic);
    return now == null
        ? positions.isEmpty()
        : !positions.exceeds(now.positions())
            || !positions.exceeds(
                now.positions().max(replacedPositions.getOrDefault(topic, StepFunction.NONE)));
  }

  boolean isCaughtUp() {
    return fetchers.values().stream().allMatch(TopicFetcher::isCaughtUp);
  }

  /** Gives a topic a new fetcher, and drops the old fetcher with its batches. */
  void replace(TopicFetcher fetcher) {
    TopicFetcher old = fetchers.put(fetcher.id(), fetcher);
    onlyFetcher = fetchers.size() == 1 ? fetcher : null;
    if (old != null) {
      old.close();
      replacedPositions.merge(old.id(), old.consumedPosition().positions(), StepFunction::max);
      FetchedBatch each = first;
      dropBatches();
      while (each != null) {
        FetchedBatch next = each.next;
        if (!each.fetcher().equals(old)) {
          add(each);
        }
        each = next;
      }
    }
  }

  void clear() {
    fetchers.values().forEach(TopicFetcher::close);
    fetchers.clear();
    replacedPositions.clear();
    onlyFetcher = null;
    dropBatches();
  }

  void add(FetchedBatch fetchedBatch) {
    fetchedBatch.next = null;
    if (last == null) {
      first = fetchedBatch;
    } else {
      last.next = fetchedBatch;
    }
    last = fetchedBatch;
    records += fetchedBatch.remaining();
  }

  /** Takes up to {@code max} records, and passes over the deliveries that hold none. */
  List<ReadRecord> take(int max) {
    List<ReadRecord> taken = new ArrayList<>((int) Math.min(max, records));
    long bytes = 0;
    while (first != null && bytes < TAKE_BYTES && (taken.size() < max || first.remaining() == 0)) {
      FetchedBatch fetchedBatch = first;
      int count = 0;
      for (; fetchedBatch.remaining() > 0 && taken.size() < max && bytes < TAKE_BYTES; count++) {
        taken.add(fetchedBatch.take());
        bytes += (long) HEADER_BYTES * taken.getLast().headerList().size();
      }
      bytes += count > 0 ? fetchedBatch.weight() : 0;
      fetchedBatch.fetcher().advanceTo(fetchedBatch.reached(), count > 0);
      if (fetchedBatch.remaining() == 0) {
        first = fetchedBatch.next;
        last = first == null ? null : last;
        fetchedBatch.release();
      }
    }
    records -= taken.size();
    return taken;
  }

  private void dropBatches() {
    first = null;
    last = null;
    records = 0;
  }
}
