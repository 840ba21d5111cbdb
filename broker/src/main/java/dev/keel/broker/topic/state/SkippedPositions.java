package dev.keel.broker.topic.state;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The positions that a topic's keys have jumped over between two segments. No reader was ever at
 * one of them. So a cursor that is there comes from a history that a restore has taken back, and
 * reading on from it could skip records.
 */
public final class SkippedPositions {
  /** For keys that retention never moves on. Forgetting a skip refuses no cursor. */
  static final int MAX_FOR_EACH_RANGE = 1024;

  /** The positions between {@code after} and {@code before}, and neither of those. */
  public record Skip(KeyRange keys, long after, long before) {}

  private final Map<KeyRange, NavigableMap<Long, Long>> byKeys = new LinkedHashMap<>();

  public boolean isEmpty() {
    return byKeys.isEmpty();
  }

  /** Whether any of a cursor's keys is at a position that it has skipped. */
  public boolean includeAnyOf(StepFunction cursor) {
    for (var skips : byKeys.entrySet()) {
      for (StepFunction.Step step : KeySet.of(skips.getKey()).select(cursor).present()) {
        Map.Entry<Long, Long> last = skips.getValue().lowerEntry(step.value());
        if (last != null && step.value() < last.getValue()) {
          return true;
        }
      }
    }
    return false;
  }

  void add(Skip skip) {
    NavigableMap<Long, Long> skips = byKeys.computeIfAbsent(skip.keys(), keys -> new TreeMap<>());
    skips.put(skip.after(), skip.before());
    if (skips.size() > MAX_FOR_EACH_RANGE) {
      skips.pollFirstEntry();
    }
  }

  /** A cursor below the floor is refused anyway. */
  void dropBelow(StepFunction floor) {
    byKeys.forEach(
        (keys, skips) -> {
          long lowest = KeySet.of(keys).select(floor).lowest();
          skips.headMap(lowest).values().removeIf(before -> before <= lowest);
        });
    byKeys.values().removeIf(Map::isEmpty);
  }

  void dropEndingAt(long position) {
    byKeys.values().forEach(skips -> skips.values().remove(position));
    byKeys.values().removeIf(Map::isEmpty);
  }

  void forEach(Consumer<Skip> action) {
    byKeys.forEach(
        (keys, skips) ->
            skips.forEach((after, before) -> action.accept(new Skip(keys, after, before))));
  }
}
