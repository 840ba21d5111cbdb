package dev.keel.broker.group.state;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.Steps;
import java.util.Arrays;

/**
 * A group's committed positions in one topic: {@link Steps} that can be raised in place. It is all
 * that most commits change, and a new object for each would live just long enough to be copied by
 * every collection.
 *
 * @param starts may divide the keys where the values do not differ
 */
@SuppressWarnings("ArrayRecordComponent")
public record Committed(long[] starts, long[] values) {
  static Committed of(Steps steps) {
    return new Committed(steps.starts(), steps.values().clone());
  }

  /** The positions as they are now. Later commits do not show in the result. */
  public Steps steps() {
    if (values.length == 1) {
      return Steps.flat(values[0]);
    }
    Steps.Builder steps = new Steps.Builder();
    for (int i = 0; i < starts.length; i++) {
      steps.add(starts[i], i + 1 < starts.length ? starts[i + 1] : KeyRange.SPACE, values[i]);
    }
    return steps.build();
  }

  /** Takes on the values of {@code next}, unless that divides the keys where this does not. */
  boolean overwrite(Steps next) {
    for (long start : next.starts()) {
      if (Arrays.binarySearch(starts, start) < 0) {
        return false;
      }
    }
    for (int i = 0; i < starts.length; i++) {
      values[i] = next.at(starts[i]);
    }
    return true;
  }
}
