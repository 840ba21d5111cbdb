package dev.keel.broker.topic.state;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The segment numbers that a topic has jumped over. A copy with such a number was not deleted: it
 * comes from a history that a rollback has taken back, and its records may have been acknowledged.
 */
public final class SkippedSegmentNumbers {
  /** For a topic that retention never moves on. */
  private static final int MAX_SKIPS = 1024;

  /** The numbers from {@code from} up to, and without, {@code until}. */
  public record Skip(long from, long until) {}

  private final NavigableMap<Long, Long> untilByFrom = new TreeMap<>();

  boolean include(long number) {
    Map.Entry<Long, Long> skip = untilByFrom.floorEntry(number);
    return skip != null && number < skip.getValue();
  }

  long lowest() {
    return untilByFrom.isEmpty() ? Long.MAX_VALUE : untilByFrom.firstKey();
  }

  void add(Skip skip) {
    untilByFrom.put(skip.from(), skip.until());
    if (untilByFrom.size() > MAX_SKIPS) {
      untilByFrom.pollFirstEntry();
    }
  }

  /** A recovery has found a segment with this number, so no skip over it was ever committed. */
  void endAt(long number) {
    Map.Entry<Long, Long> skip = untilByFrom.floorEntry(number);
    if (skip != null && number < skip.getValue()) {
      untilByFrom.remove(skip.getKey());
      if (skip.getKey() < number) {
        untilByFrom.put(skip.getKey(), number);
      }
    }
  }

  /** Once a later segment has expired, so has whatever another history wrote before it. */
  void dropBelow(long expired) {
    untilByFrom.headMap(expired).clear();
  }

  void forEach(Consumer<Skip> action) {
    untilByFrom.forEach((from, until) -> action.accept(new Skip(from, until)));
  }
}
