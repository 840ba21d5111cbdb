package dev.keel.broker.topic.recovery;

import dev.keel.protocol.keys.KeyRange;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Takes segments in the order in which they began, and passes them on in that of their seals, on
 * which retention by size relies. A segment counts as sealed when the next on any of its keys
 * began. If that one has left no trace, it comes later than it should, and is only kept longer.
 */
final class SealOrder<T> {
  private record Unsealed<T>(KeyRange keys, T segment) {}

  /** By their first keys. They do not overlap. */
  private final NavigableMap<Long, Unsealed<T>> unsealed = new TreeMap<>();

  private final Consumer<T> onSealed;

  SealOrder(Consumer<T> onSealed) {
    this.onSealed = onSealed;
  }

  void begin(KeyRange keys, T segment) {
    seal(keys);
    unsealed.put(keys.from(), new Unsealed<>(keys, segment));
  }

  /** Ends the segments that have any of these keys. */
  void seal(KeyRange keys) {
    var before = unsealed.lowerEntry(keys.from());
    long from =
        before != null && before.getValue().keys().overlaps(keys) ? before.getKey() : keys.from();
    var ending = unsealed.subMap(from, keys.to()).values();
    ending.forEach(each -> onSealed.accept(each.segment()));
    ending.clear();
  }
}
