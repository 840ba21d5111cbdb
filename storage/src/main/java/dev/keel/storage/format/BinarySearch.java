package dev.keel.storage.format;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Binary search, for the sorted things that storage keeps. */
public final class BinarySearch {
  private BinarySearch() {}

  /**
   * The index of the first item that passes a test, or the size if none does. Every item after one
   * that passes must pass too.
   */
  public static <T> int first(List<T> items, Predicate<T> test) {
    return firstIndex(items.size(), index -> test.test(items.get(index)));
  }

  /** The same among the indexes below {@code size}. */
  public static int firstIndex(int size, IntPredicate test) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
