package dev.keel.simulator;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A priority queue of actions, by time and then by order of scheduling. The keys lie in one array,
 * four children to a node, since a large simulation spends its time on cache misses.
 */
final class EventHeap {
  private static final int CHILDREN = 4;

  /** For each slot, its time and then its order. */
  private long[] keys = new long[2 * 64];

  private @Nullable Runnable[] actions = new Runnable[64];
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  long firstNanos() {
    return keys[0];
  }

  /** Whether this heap's first event comes before all of the other's. */
  boolean goesBefore(EventHeap other) {
    return !isEmpty() && (other.isEmpty() || isBefore(0, other.keys[0], other.keys[1]));
  }

  void add(long atNanos, long order, Runnable action) {
    if (size == actions.length) {
      keys = Arrays.copyOf(keys, 4 * size);
      actions = Arrays.copyOf(actions, 2 * size);
    }
    int slot = size++;
    while (slot > 0 && !isBefore((slot - 1) / CHILDREN, atNanos, order)) {
      move((slot - 1) / CHILDREN, slot);
      slot = (slot - 1) / CHILDREN;
    }
    keys[2 * slot] = atNanos;
    keys[2 * slot + 1] = order;
    actions[slot] = action;
  }

  Runnable removeFirst() {
    Runnable first = requireNonNull(actions[0]);
    int last = --size;
    int slot = 0;
    while (CHILDREN * slot + 1 < size) {
      int child = earliestChildOf(slot);
      if (!isBefore(child, keys[2 * last], keys[2 * last + 1])) {
        break;
      }
      move(child, slot);
      slot = child;
    }
    move(last, slot);
    actions[last] = null;
    return first;
  }

  private int earliestChildOf(int slot) {
    int earliest = CHILDREN * slot + 1;
    for (int child = earliest + 1; child <= CHILDREN * (slot + 1) && child < size; child++) {
      if (isBefore(child, keys[2 * earliest], keys[2 * earliest + 1])) {
        earliest = child;
      }
    }
    return earliest;
  }

  private boolean isBefore(int slot, long atNanos, long order) {
    return keys[2 * slot] != atNanos ? keys[2 * slot] < atNanos : keys[2 * slot + 1] < order;
  }

  private void move(int from, int to) {
    keys[2 * to] = keys[2 * from];
    keys[2 * to + 1] = keys[2 * from + 1];
    actions[to] = actions[from];
  }
}
