package dev.keel.lab.history;

import dev.keel.protocol.group.Generation;

/** Where a reader or a group was asked to begin. */
public sealed interface Beginning {
  record Earliest() implements Beginning {}

  record Latest() implements Beginning {}

  /** At the first record that is stamped with this time, or a later one. */
  record Time(long millis) implements Beginning {}

  record Saved(Mark cursor) implements Beginning {}

  /** At the cursor that {@code query} was told a group had committed, in that generation. */
  record Committed(Call query, String group, Generation generation) implements Beginning {}
}
