package dev.keel.storage.format;

import java.util.List;
import java.util.function.Predicate;

/** Binary search, for the sorted things that storage keeps. */
public final class Bisection {
  private Bisection() {}

  /**
   * The index of the first item that passes a test, or the size if none does. Every item after one
   * that passes must pass too.
   */
  public static <T> int first(List<T> items, Predicate<T> test) {
    return first(items, 0, items.size(), test);
  }

  /** The same, where the item is likely to be among the last few. */
  public static <T> int firstNearEnd(List<T> items, Predicate<T> test) {
    int high = items.size();
    int step = 1;
    for (; step <= high && test.test(items.get(high - step)); step *= 2) {
      high -= step;
    }
    return first(items, Math.max(0, high - step + 1), high, test);
  }

  private static <T> int first(List<T> items, int from, int to, Predicate<T> test) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(items.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
