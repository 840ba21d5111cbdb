package dev.keel.lab.checker;

import dev.keel.protocol.group.Generation;

/** Where a reader or a group was asked to begin. */
public sealed interface ReadStart {
  record Earliest() implements ReadStart {}

  record Latest() implements ReadStart {}

  /** At the first record that is stamped with this time, or a later one. */
  record Time(long millis) implements ReadStart {}

  record Saved(CursorRef cursor) implements ReadStart {}

  /** At the cursor that {@code query} was told a group had committed, in that generation. */
  record Committed(CallRecord query, String group, Generation generation) implements ReadStart {}
}
