package dev.keel.lab.checker;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest position reached before any time, from positions that are added in any order. */
final class HighestPositions {
  /** Both its times and its positions rise. */
  private final NavigableMap<Long, Integer> steps = new TreeMap<>();

  void add(long time, int position) {
    if (before(time + 1) < position) {
      steps.put(time, position);
      for (var next = steps.higherEntry(time);
          next != null && next.getValue() <= position;
          next = steps.higherEntry(time)) {
        steps.remove(next.getKey());
      }
    }
  }

  int before(long time) {
    Map.Entry<Long, Integer> step = steps.lowerEntry(time);
    return step == null ? 0 : step.getValue();
  }
}
